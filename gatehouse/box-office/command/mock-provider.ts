// A provider of payments for rehearsals and tests. It takes any card, moves no money, and forgets everything when it stops.

import { createHash, randomUUID } from "node:crypto";
import express, { type Express, type RequestHandler } from "express";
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
  readonly app: Express = express().disable("etag");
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

  constructor(authorization: string) {
    this.app.use((_, response, next) => (response.set("Cache-Control", "no-store"), next()));
    this.app.get("/card", (_, response) => void response.send(CARD_PAGE));
    this.app.post("/card", express.urlencoded(), ({ query, body }, response) =>
      response.redirect(
        303,
        `${query.return_url}?setup=${this.verify(String(body.card), String(query.reference))}`,
      ),
    );
    this.app.use((request, response, next) =>
      request.get("authorization") === authorization ? next() : void response.sendStatus(401),
    );
    this.app.get(
      "/setups/:id",
      ({ params }, response) =>
        void response.status(this.#setups.has(params.id) ? 200 : 404).json(this.#setups.get(params.id)),
    );
    this.app.get(
      "/ledger/:event",
      ({ params }, response) =>
        void response.json(this.ledger.filter((it) => it.reference.startsWith(`${params.event}/`))),
    );
    this.app.post(
      "/charges",
      express.json(),
      this.#once("charge", (entry) => this.#charge(entry)),
    );
    this.app.post(
      "/refunds",
      express.json(),
      this.#once("refund", (entry) => this.#refund(entry)),
    );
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

  #once(kind: Payment["kind"], act: (entry: Entry) => number): RequestHandler {
    return (request, response) => {
      const [key, entry] = [request.get("idempotency-key")!, request.body.value as Entry];
      const status = this.intercept?.(entry);
      if (status) return void response.status(status).end();
      if (!this.#statuses.has(key) && this.#statuses.set(key, act(entry)).get(key) === 200) {
        this.ledger.push({
          kind,
          reference: entry.reference,
          amount: entry.amount,
          currency: entry.currency,
          entry: request.body.id,
        });
        this.afterPayment();
      }
      response.status(this.#statuses.get(key)!).end();
    };
  }
}
