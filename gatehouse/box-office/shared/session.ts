// One device's link to an event. It asks the organiser's server for passes, and sends all else to the network and verifies it.

import { Cell, Client, fromHex, NoOutcome, parseCell, toHex } from "@tessellate/client";
import type { Call, CallOptions, NetworkFile, OutcomeOf, Store } from "@tessellate/client";
import { fetchPatiently, isRefusal, parseIfJson, pauseAskedBy } from "../../storefront/src/patient-fetch.ts";
import { EventCell } from "./event-cell.ts";
import { toJson } from "./json.ts";

const RESEND_AFTER_MS = 1_000;
/** The event calls no other cell, so a call of which no record is left will get no verdict, even if it was accepted. */
const UNTIL_UNRECORDED: CallOptions = { isUnderWay: async () => false };

type Method = keyof EventCell["calls"];
export type Answer<M extends Method> = Exclude<OutcomeOf<EventCell, M>, { kind: "failed" }>;

/** What the organiser's server tells each visitor. */
export interface Welcome {
  network: NetworkFile;
  /** The id of the network on which the event began. Accounts and passkeys keep it when the event moves. */
  origin_network: string;
  cell: string;
  module: string;
  card_page: string;
  time_ms: number;
}

/** The server may or may not have done what was asked. */
export class NoAnswer extends Error {}

/** Every request to that server may be repeated, so this one is while the server is away or too busy. */
export async function ask<T>(site: string, path: string, json?: object): Promise<T> {
  const request = json && {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: toJson(json),
  };
  const answer = await fetchPatiently(`${site}/api/${path}`, request, (status, text) => {
    const json = parseIfJson<T & { error?: unknown }>(text);
    if (typeof json?.error === "string" && isRefusal(status)) throw new Error(json.error);
    return (status === 200 && json) || undefined;
  });
  if (answer) return answer;
  throw new NoAnswer("The box office does not answer. Check your connection, and try again.");
}

export class Session {
  readonly cell: Cell<EventCell>;
  readonly key: Uint8Array;
  /** The ids of the calls whose outcomes this session waits for. */
  readonly #followed = new Set<string>();
  #pass = { renewAtMs: 0, untilMs: 0 };
  #renewal?: Promise<void>;
  #proofsPausedUntilMs = 0;

  constructor(
    readonly site: string,
    readonly welcome: Welcome,
    readonly secretKey: Uint8Array,
    store?: Store,
    restore?: number,
  ) {
    const client = new Client(welcome.network, { secretKey, store, restore, trustedTimeMs: welcome.time_ms });
    this.cell = new Cell(client, parseCell(welcome.cell), EventCell, { module: fromHex(welcome.module) });
    this.key = client.publicKey;
  }

  /** By the organiser's clock and the network's, since a device's may be wrong, or be changed. */
  nowMs(): number {
    return Math.floor(this.cell.client.timeMs(this.cell.id.subnet)!);
  }

  /** A pass is renewed halfway through its life, so a call seldom waits for the organiser's server. */
  async needPass(): Promise<void> {
    if (this.nowMs() < this.#pass.renewAtMs) return;
    this.#renewal ??= this.#renewPass().finally(() => (this.#renewal = undefined));
    if (this.nowMs() < this.#pass.untilMs) this.#renewal.catch(() => {});
    else await this.#renewal;
  }

  /** The proof of the event that the organiser's servers give to all. It fails without asking while their `Retry-After` lasts. */
  async fetchEventProof(signal: AbortSignal): Promise<Uint8Array> {
    if (performance.now() >= this.#proofsPausedUntilMs) {
      const response = await fetch(`${this.site}/api/event`, { signal });
      const body = new Uint8Array(await response.arrayBuffer());
      if (response.ok) return body;
      this.#proofsPausedUntilMs = performance.now() + pauseAskedBy(response.headers);
    }
    throw new NoAnswer("The box office gives no proof.");
  }

  /** Gets all that a first call would wait for. */
  async getReady(): Promise<void> {
    await Promise.all([this.needPass(), this.cell.client.prepareCalls(this.cell.id)]);
  }

  /** It waits through any outage for the one outcome of one signed call. */
  async call<M extends Method>(
    method: M,
    args: EventCell["calls"][M]["args"],
    onStored?: (call: Call) => void,
  ): Promise<Answer<M>> {
    await this.needPass();
    let id = "";
    const attempt = this.cell.call(method, args, {
      ...UNTIL_UNRECORDED,
      onStored: (call) => (this.#followed.add((id = toHex(call.id))), onStored?.(call)),
    });
    return this.#finish(method, attempt).finally(() => this.#followed.delete(id));
  }

  /** The calls that a reload or another tab has left. Resume or discard each before making another, which would send them with nobody listening. */
  leftCalls(): Call[] {
    return this.cell.client.stored().filter(({ id }) => !this.#followed.has(toHex(id)));
  }

  resume(call: Call): Promise<Answer<Method>> {
    const [method, id] = [call.method as Method, toHex(call.id)];
    this.#followed.add(id);
    this.needPass().catch(() => {});
    return this.#finish(method, this.cell.resend(method, call, UNTIL_UNRECORDED)).finally(() =>
      this.#followed.delete(id),
    );
  }

  async #finish<M extends Method>(method: M, attempt: Promise<OutcomeOf<EventCell, M>>): Promise<Answer<M>> {
    for (;;) {
      try {
        const outcome = await attempt;
        if (outcome.kind === "failed")
          throw new Error(`That failed (${outcome.failure}), and nothing changed.`);
        return outcome as Exclude<typeof outcome, { kind: "failed" }>;
      } catch (error) {
        if (
          !(error instanceof NoOutcome) ||
          ["NonceUsed", "UnknownCell"].includes(error.rejection?.kind ?? "")
        )
          throw error;
        await sleep(RESEND_AFTER_MS);
        if (["BadPass", "PassRequired"].includes(error.rejection?.kind ?? ""))
          await this.#renewPass().catch(() => {});
        attempt = this.cell.resend(method, error.call, UNTIL_UNRECORDED);
      }
    }
  }

  async #renewPass(): Promise<void> {
    const { pass, until_ms, height } = await ask<{ pass: string; until_ms: number; height: number }>(
      this.site,
      "pass",
      {
        key: this.key,
        seen: this.cell.client.seen(this.cell.id.subnet),
      },
    );
    this.cell.client.see(this.cell.id.subnet, height);
    this.cell.client.usePass(this.cell.id.tenant, fromHex(pass));
    this.#pass = { renewAtMs: (this.nowMs() + until_ms) / 2, untilMs: until_ms };
  }
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}
