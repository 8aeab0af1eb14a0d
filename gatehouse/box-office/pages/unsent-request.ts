// An order or a return that a buyer has asked for, until the client has signed and stored its call. Signing needs the network, so in
// an outage only this note keeps the request through a reload.

import { fromHex, toHex, Unanswered } from "@tessellate/client";
import { Unknown } from "../shared/buyer.ts";
import { NoAnswer, sleep, type Session } from "../shared/session.ts";

const AGAIN_AFTER_MS = 1_000;
const NOT_STORED = {
  order: "This browser could not store your order, so it was not placed, and nothing was charged.",
  refund: "This browser could not store your request, so the ticket was not returned.",
};

/** A device has one for each method at most, which all its tabs share. The cell does it only once, so any of them may send it. */
export class UnsentRequest<Args> {
  readonly #item: string;
  /** The note that this tab is sending. */
  #followed?: string;

  constructor(
    private readonly session: Session,
    private readonly method: keyof typeof NOT_STORED,
    private readonly call: (args: Args, onStored: () => void) => Promise<unknown>,
  ) {
    this.#item = `gatehouse.unsent-${method}.${toHex(session.key)}`;
  }

  /** Whether a reload or another tab has left one. */
  get isLeft(): boolean {
    const note = localStorage.getItem(this.#item);
    return note !== null && note !== this.#followed;
  }

  discard(): void {
    localStorage.removeItem(this.#item);
  }

  /** It replaces any other, waits through any outage, and ends as its call does. */
  async send(args: Args): Promise<void> {
    const note = JSON.stringify(args, (name, value) => (name === "random" ? toHex(value) : value));
    try {
      localStorage.setItem(this.#item, note);
    } catch {
      throw new Error(NOT_STORED[this.method]);
    }
    return this.#follow(note);
  }

  /** The same for the one that is left. */
  async resume(): Promise<void> {
    const note = localStorage.getItem(this.#item);
    if (note) await this.#follow(note);
  }

  async #follow(note: string): Promise<void> {
    const args: Args = JSON.parse(note, (name, value) => (name === "random" ? fromHex(value) : value));
    const isKept = (): boolean => localStorage.getItem(this.#item) === note;
    const remove = (): void => void (isKept() && this.discard());
    this.#followed = note;
    try {
      while (!(await this.#try(args, isKept, remove))) await sleep(AGAIN_AFTER_MS);
    } finally {
      remove();
      this.#followed = undefined;
    }
  }

  /** Resolves with `false` if the call could not be signed yet. */
  async #try(args: Args, isKept: () => boolean, remove: () => void): Promise<boolean> {
    let isStored = false;
    try {
      await this.session.getReady();
      if (!isKept())
        throw new Unknown(
          "Another tab has sent or replaced this request. Look at your tickets before you try again.",
        );
      await this.call(args, () => ((isStored = true), remove()));
      return true;
    } catch (error) {
      if (isStored) throw error;
      if (error instanceof NoAnswer || error instanceof Unanswered) return false;
      throw error instanceof DOMException ? new Error(NOT_STORED[this.method]) : error;
    }
  }
}
