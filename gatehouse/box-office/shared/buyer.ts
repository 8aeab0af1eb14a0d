// All that a buyer can do, apart from how a page shows it.

import { sha256 } from "@noble/hashes/sha2.js";
import { cardReference } from "./card-reference.ts";
import { secretOf, writeCode } from "./codes.ts";
import type { EventCell } from "./event-cell.ts";
import { explain, type Contact } from "./event.ts";
import { ask, type Session } from "./session.ts";

type Method = Exclude<keyof EventCell["calls"], "admit" | "amend">;

export class Buyer {
  constructor(readonly session: Session) {}

  /** The provider's page, which checks a card and sends the buyer back with a `setup`. */
  cardPage(): string {
    const { site, welcome, secretKey } = this.session;
    const query = { reference: cardReference(secretKey, welcome.cell), return_url: `${site}/` };
    return `${welcome.card_page}?${new URLSearchParams(query)}`;
  }

  /** Opens an account, or changes its card. Resolves with the buyer's number. */
  async enrol(setup: string, contact: Contact): Promise<number> {
    const { site, key, cell } = this.session;
    const { buyer, height } = await ask<{ buyer: number; height: number }>(site, "enrol", {
      key,
      setup,
      contact,
    });
    cell.client.see(cell.id.subnet, height);
    return buyer;
  }

  order(number: number, section: number, price: number, seats: (number | null)[]): Promise<null> {
    return this.call("order", {
      number,
      section,
      price,
      tickets: seats.map((seat, ticket) => [seat, sha256(this.#secret(number, ticket))]),
    });
  }

  recode(number: number, tickets: number): Promise<null> {
    return this.call("recode", {
      number,
      code_hashes: Array.from({ length: tickets }, (_, ticket) => sha256(this.#secret(number, ticket))),
    });
  }

  code(buyer: number, number: number, ticket: number): string {
    return writeCode({ buyer, number, ticket, secret: this.#secret(number, ticket) });
  }

  /** A refusal is thrown, in words for the buyer. */
  async call<M extends Method>(
    method: M,
    args: EventCell["calls"][M]["args"],
  ): Promise<EventCell["calls"][M]["reply"]> {
    const outcome = await this.session.call<Method>(method, args);
    if (outcome.kind === "refused") throw new Error(explain(outcome.refusal));
    return outcome.reply;
  }

  #secret(number: number, ticket: number): Uint8Array {
    return secretOf(this.session.secretKey, this.session.cell.id, number, ticket);
  }
}
