// All that a buyer can do, apart from how a page shows it.

import { NoOutcome, toHex, type Call } from "@tessellate/client";
import { cardStatement, detailsStatement, sign } from "./card-reference.ts";
import { hashOf, secretOf, writeCode, type HeldSince } from "./codes.ts";
import type { EventCell } from "./event-cell.ts";
import { explain, type Contact, type Order } from "./event.ts";
import { isDone } from "./lost-verdict.ts";
import { ask, type Answer, type Session } from "./session.ts";

type Method = "order" | "recode" | "refund" | "add_passkey" | "remove_passkey" | "place";

/** The office's answer to a card that it has taken. */
export interface GivenCard {
  buyer: number;
  height: number;
  /** As the cell has it. */
  given_ms: number;
  label?: string | null;
}

/** What one tap on Pay asks for. */
export interface Purchase {
  number: number;
  section_id: number;
  price: number;
  seats: (number | null)[];
  salt: { time_s: number; random: Uint8Array };
}

/** The call has no verdict, and the cell does not show its effect. */
export class Unknown extends Error {}

export class Buyer {
  /** Codes depend on it. A page keeps it current, and otherwise it is read when it is needed. */
  heldSince?: HeldSince;

  constructor(
    readonly session: Session,
    /** The account that the session's key was made to sign in to. */
    private readonly signedInTo: number | null = null,
  ) {}

  /** The provider's page, which checks a card and sends the buyer back to `returnPath` with a `setup`. */
  cardPage(returnPath = ""): string {
    const { site, welcome, secretKey } = this.session;
    const query = {
      reference: sign(cardStatement(welcome.cell), secretKey),
      return_url: `${site}/${returnPath}`,
    };
    return `${welcome.card_page}?${new URLSearchParams(query)}`;
  }

  /** Opens an account, or changes its card. Resolves with the buyer's number. */
  async enrol(setup: string, contact: Contact): Promise<number> {
    return (await this.giveCard(setup, contact, this.session.nowMs())).buyer;
  }

  /** Of two cards, the one with the later `given_ms` pays, whichever arrives first. */
  async giveCard(setup: string, contact: Contact, given_ms: number): Promise<GivenCard> {
    const { site, key, cell, welcome, secretKey } = this.session;
    const given = await ask<GivenCard>(site, "enrol", {
      key,
      setup,
      contact,
      signed_in_to: this.signedInTo,
      given_ms,
      signature: sign(detailsStatement(welcome.cell, setup, contact, this.signedInTo, given_ms), secretKey),
    });
    cell.client.see(cell.id.subnet, given.height);
    return given;
  }

  async order(number: number, section_id: number, price: number, seats: (number | null)[]): Promise<null> {
    return this.submit(this.purchase(number, section_id, price, seats));
  }

  /** Each is a payment of its own. */
  purchase(number: number, section_id: number, price: number, seats: (number | null)[]): Purchase {
    const [time_s, random] = [
      Math.floor(this.session.nowMs() / 1000),
      crypto.getRandomValues(new Uint8Array(16)),
    ];
    return { number, section_id, price, seats, salt: { time_s, random } };
  }

  async submit({ seats, ...purchase }: Purchase, onStored?: () => void): Promise<null> {
    if (this.heldSince === undefined) await this.#readHeldSince();
    const tickets = seats.map((seat, ticket): [number | null, Uint8Array] => [
      seat,
      this.#hash(purchase.number, ticket),
    ]);
    return this.#hear(
      this.session.call<Method>("order", { ...purchase, tickets }, onStored),
    ) as Promise<null>;
  }

  async recode(number: number, tickets: number): Promise<null> {
    await this.#readHeldSince();
    return this.call("recode", {
      number,
      held_since: this.heldSince ?? null,
      code_hashes: Array.from({ length: tickets }, (_, ticket) => this.#hash(number, ticket)),
    });
  }

  /** Whether the gate would take the codes that this device makes for the order. */
  hasCoded(number: number, { coded_by, tickets }: Order): boolean {
    return (
      toHex(coded_by) === toHex(this.session.key) &&
      toHex(tickets[0].code_hash) === toHex(this.#hash(number, 0))
    );
  }

  code(buyer: number, number: number, ticket: number): string {
    return writeCode({ buyer, number, ticket, secret: this.#secret(number, ticket) });
  }

  /** A refusal is thrown, in words for the buyer. */
  async call<M extends Method>(
    method: M,
    args: EventCell["calls"][M]["args"],
    onStored?: () => void,
  ): Promise<EventCell["calls"][M]["reply"]> {
    return this.#hear(this.session.call<Method>(method, args, onStored));
  }

  /** For one of the session's `leftCalls`. It ends as `call` does. */
  async resume(call: Call): Promise<void> {
    await this.#hear(this.session.resume(call) as Promise<Answer<Method>>);
  }

  async #hear(answer: Promise<Answer<Method>>): Promise<EventCell["calls"][Method]["reply"]> {
    try {
      const outcome = await answer;
      if (outcome.kind === "refused") throw new Error(explain(outcome.refusal));
      return outcome.reply;
    } catch (error) {
      if (!(error instanceof NoOutcome)) throw error;
      if (await isDone(this.session, error.call).catch(() => false)) return null;
      throw new Unknown(
        "No answer to that can be found. Look at your tickets and your account before you try again.",
      );
    }
  }

  async #readHeldSince(): Promise<void> {
    const { cell, key } = this.session;
    await this.session.needPass();
    this.heldSince = (await cell.read([cell.entry("held_since", key)])).values[0] ?? null;
  }

  #hash(number: number, ticket: number): Uint8Array {
    return hashOf(this.#secret(number, ticket), this.heldSince ?? null);
  }

  #secret(number: number, ticket: number): Uint8Array {
    return secretOf(this.session.secretKey, this.heldSince ?? null, this.session.cell.id, number, ticket);
  }
}
