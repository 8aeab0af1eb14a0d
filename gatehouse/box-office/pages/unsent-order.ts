// The order that a buyer has tapped Pay for, until the client has signed and stored its call. Signing needs the network, so in an
// outage only this note keeps the order through a reload.

import { fromHex, toHex, Unanswered } from "@tessellate/client";
import { Unknown, type Buyer, type Purchase } from "../shared/buyer.ts";
import { NoAnswer, sleep } from "../shared/session.ts";

const AGAIN_AFTER_MS = 1_000;

/** A device has one at most, which all its tabs share. The cell places one order for each number, so any of them may send it. */
export class UnsentOrder {
  readonly #item: string;
  /** The note that this tab is sending. */
  #followed?: string;

  constructor(private readonly buyer: Buyer) {
    this.#item = `gatehouse.unsent-order.${toHex(buyer.session.key)}`;
  }

  /** Whether a reload or another tab has left one. */
  get isLeft(): boolean {
    const note = localStorage.getItem(this.#item);
    return note !== null && note !== this.#followed;
  }

  /** It replaces any other. */
  keep(purchase: Purchase): void {
    const salt = { ...purchase.salt, random: toHex(purchase.salt.random) };
    try {
      localStorage.setItem(this.#item, (this.#followed = JSON.stringify({ ...purchase, salt })));
    } catch {
      throw new Error(
        "This browser could not store your order, so it was not placed, and nothing was charged.",
      );
    }
  }

  discard(): void {
    localStorage.removeItem(this.#item);
  }

  /** It waits through any outage, and ends as the order's call does. */
  async send(): Promise<void> {
    const note = (this.#followed ??= localStorage.getItem(this.#item) ?? undefined);
    if (!note) return;
    const noted = JSON.parse(note);
    const purchase: Purchase = { ...noted, salt: { ...noted.salt, random: fromHex(noted.salt.random) } };
    const isKept = (): boolean => localStorage.getItem(this.#item) === note;
    const remove = (): void => void (isKept() && this.discard());
    try {
      while (!(await this.#try(purchase, isKept, remove))) await sleep(AGAIN_AFTER_MS);
    } finally {
      remove();
      this.#followed = undefined;
    }
  }

  /** Resolves with `false` if the call could not be signed yet. */
  async #try(purchase: Purchase, isKept: () => boolean, onStored: () => void): Promise<boolean> {
    try {
      await this.buyer.session.getReady();
      if (!isKept())
        throw new Unknown(
          "Another tab has sent or replaced this order. Look at your tickets before you try again.",
        );
      await this.buyer.submit(purchase, onStored);
      return true;
    } catch (error) {
      if (error instanceof NoAnswer || error instanceof Unanswered) return false;
      throw error;
    }
  }
}
