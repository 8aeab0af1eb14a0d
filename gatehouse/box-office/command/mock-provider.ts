// A provider of payments for rehearsals and tests. It takes any card, moves no money, and forgets everything when it stops.

import { createHash, randomUUID } from "node:crypto";
import type { IncomingMessage, RequestListener, ServerResponse } from "node:http";
import { text } from "node:stream/consumers";
import type { Payment, Setup } from "./provider.ts";

/** A card that ends so is verified, and its charges are declined. */
export const DECLINED_ENDING = "0002";

const CARD_PAGE = `<!doctype html><html lang="en"><meta name="viewport" content="width=device-width, initial-scale=1">
<title>Mock provider</title><body style="font: 18px system-ui; max-width: 24rem; margin: 3rem auto; padding: 1rem">
<h1>Mock provider</h1><p>Do not enter a real card. Any number will do, and one that ends in ${DECLINED_ENDING} is declined when it is charged.</p>
<form method="post"><label>Card number <input name="card" inputmode="numeric" autocomplete="off" required></label> <button>Verify card</button></form>`;

interface Entry {
  reference: string;
  amount: number;
  currency: string;
  card?: { value?: string };
  charge?: string;
  order: [number, number];
}

export class MockProvider {
  /** It has no framework, since one thread must keep up with all the servers of a drill. */
  readonly app: RequestListener = (request, response) =>
    void this.#answer(request, response).catch(() => this.send(response, 500));
  readonly ledger: Payment[] = [];
  /** Runs once money has moved, before the bridge is told. */
  afterPayment: () => void = () => {};
  /** May give the status with which a charge or refund is turned away. */
  intercept?: (entry: Entry) => number | undefined;
  readonly #setups = new Map<string, Setup>();
  readonly #chargeable = new Set<string>();
  /** By charge. */
  readonly #unrefunded = new Map<string, number>();
  /** By idempotency key. */
  readonly #statuses = new Map<string, number>();

  constructor(private readonly authorization: string) {}

  send(response: ServerResponse, status: number, json?: object): void {
    response.writeHead(status, json && { "Content-Type": "application/json" }).end(JSON.stringify(json));
  }

  async #answer(request: IncomingMessage, response: ServerResponse): Promise<void> {
    const { pathname, searchParams: query } = new URL(request.url!, "http://provider");
    const [, name, id] = pathname.split("/");
    const route = `${request.method} ${name}`;
    response.setHeader("Cache-Control", "no-store");
    if (route === "GET card") return void response.setHeader("Content-Type", "text/html").end(CARD_PAGE);
    if (route === "POST card") {
      const card = new URLSearchParams(await text(request)).get("card");
      const setup = this.verify(String(card), String(query.get("reference")));
      return this.send(response.setHeader("Location", `${query.get("return_url")}?setup=${setup}`), 303);
    }
    if (request.headers.authorization !== this.authorization) return this.send(response, 401);
    if (route === "GET setups")
      return this.send(response, this.#setups.has(id) ? 200 : 404, this.#setups.get(id));
    if (route === "GET ledger")
      return this.send(
        response,
        200,
        this.ledger.filter((it) => it.reference.startsWith(`${id}/`)),
      );
    if (route !== "POST charges" && route !== "POST refunds") return this.send(response, 404);
    const [key, post] = [String(request.headers["idempotency-key"]), JSON.parse(await text(request))];
    const status =
      this.intercept?.(post.value) ?? this.#once(name === "charges" ? "charge" : "refund", key, post);
    this.send(response, status);
  }

  /** Returns the setup's id. */
  verify(typed: string, reference: string): string {
    const [card, id, token] = [typed.replace(/\D/g, ""), randomUUID(), `card-${randomUUID()}`];
    const fingerprint = createHash("sha256").update(card).digest("hex");
    this.#setups.set(id, { reference, token, fingerprint, label: `ending in ${card.slice(-4)}` });
    if (!card.endsWith(DECLINED_ENDING)) this.#chargeable.add(token);
    return id;
  }

  #charge({ card, reference, amount }: Entry): number {
    if (!this.#chargeable.has(card?.value ?? "")) return 402;
    this.#unrefunded.set(reference, amount);
    return 200;
  }

  #refund({ charge = "", amount }: Entry): number {
    const left = (this.#unrefunded.get(charge) ?? 0) - amount;
    if (left < 0) return 402;
    this.#unrefunded.set(charge, left);
    return 200;
  }

  #once(kind: Payment["kind"], key: string, { id, value }: { id: string; value: Entry }): number {
    if (this.#statuses.has(key)) return this.#statuses.get(key)!;
    const status = kind === "charge" ? this.#charge(value) : this.#refund(value);
    this.#statuses.set(key, status);
    if (status === 200) {
      const { reference, amount, currency } = value;
      this.ledger.push({ kind, reference, amount, currency, entry: id });
      this.afterPayment();
    }
    return status;
  }
}
