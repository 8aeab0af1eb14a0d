// The bridge posts refunds here, and those that pass the check against the ledger go on to the provider under the same key.

import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import express from "express";
import { isNumbered, Ledger } from "./ledger.ts";
import { readOrders } from "./orders.ts";
import type { Provider } from "./provider.ts";
import { RefundCheck, type Decision, type Refund } from "./refund-check.ts";
import type { Tess } from "./tess.ts";

/** The ledger may be long, so a reading serves for this many times as long as it took, and the next waits that long. */
const PAUSE_FACTOR = 4;
const PAUSE_MS_MAX = 20_000;

interface Reading {
  check: RefundCheck;
  /**
   * The refunds that it may decide, once each. They were open before the ledger was read, so that has whatever was done about them
   * earlier, by hand or in a lost history. A repeat needs a new reading, since the last post may have moved money.
   */
  ids: Set<string>;
  expiresMs: number;
}

export class RefundRelay {
  #last?: Reading;
  #next?: Promise<Reading>;
  #pauseUntilMs = 0;

  constructor(
    private readonly tess: Tess,
    private readonly event: string,
    private readonly provider: Provider,
  ) {}

  /** Resolves with its URL. After any status but the provider's last word, the bridge posts the refund again. */
  async listen(): Promise<string> {
    const app = express().post("/", express.json(), async (request, response) => {
      if (request.get("authorization") !== this.provider.authorization) return void response.sendStatus(401);
      const { id, value }: { id: string; value: Refund } = request.body;
      const warn = (why: string): void =>
        console.error(`the refund of ${this.event}/${value.order.join("/")}/${value.ticket} waits: ${why}`);
      try {
        const decision = await this.#decide(id, value);
        if (decision.action === "settle") return void response.sendStatus(200);
        if (decision.action === "hold") {
          warn(`${decision.reason}. \`gatehouse report\` says what to do`);
          return void response.sendStatus(409);
        }
        const { charge } = decision;
        const post = { ...request.body, value: { ...value, charge, reference: `${charge}/${value.ticket}` } };
        const { status, retryAfter } = await this.provider.refund(request.get("idempotency-key")!, post);
        if (retryAfter) response.set("Retry-After", retryAfter);
        response.status(status).end();
      } catch (error) {
        warn((error as Error).message);
        response.sendStatus(502);
      }
    });
    const server = app.listen(0, "127.0.0.1");
    await once(server, "listening");
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
  }

  async #decide(id: string, refund: Refund): Promise<Decision> {
    const known =
      this.#last && performance.now() < this.#last.expiresMs && decisionOf(this.#last, id, refund);
    if (known) return known;
    // A reading that is under way may have begun too early.
    for (let tries = 0; tries < 2; tries++) {
      const decision = decisionOf(await (this.#next ??= this.#read()), id, refund);
      if (decision) return decision;
    }
    throw new Error("a read of the cell does not show it");
  }

  async #read(): Promise<Reading> {
    await sleep(Math.max(0, this.#pauseUntilMs - performance.now()));
    const beganMs = performance.now();
    try {
      const open = await this.tess.read<[string, Refund][]>(this.event, "refunds");
      const ledger = new Ledger(await this.provider.ledger(this.event));
      const orders = open.some(([, it]) => isNumbered(it.charge))
        ? await readOrders(this.tess, this.event)
        : [];
      const [check, ids] = [new RefundCheck(ledger, orders), new Set(open.map(([id]) => id))];
      const expiresMs = performance.now() + PAUSE_FACTOR * (performance.now() - beganMs);
      return (this.#last = { check, ids, expiresMs });
    } finally {
      const nowMs = performance.now();
      this.#pauseUntilMs = nowMs + Math.min(PAUSE_MS_MAX, PAUSE_FACTOR * (nowMs - beganMs));
      this.#next = undefined;
    }
  }
}

function decisionOf({ check, ids }: Reading, id: string, refund: Refund): Decision | undefined {
  return ids.delete(id) ? check.decide(id, refund) : undefined;
}
