// What one page leaves for the next: orders that are not signed yet, the last answers, and the holds and tickets that it knew.
// The client keeps a call only once it is signed, and signing may wait for the network.

import { toHex } from "@tessellate/client";
import type { Order } from "./orders.ts";

const ANSWERS_KEPT = 10;

export interface Hold {
  section: number;
  seat: number;
  untilUs: number;
}

interface Known {
  holds: Hold[];
  /** As `section.seat`. */
  tickets: string[];
}

export class OrderNotes {
  constructor(
    private readonly storage: Storage,
    private readonly prefix: string,
    /** A page holds the lock of each of its notes, so the next can tell that it has gone. Only a secure context has them. */
    private readonly locks?: LockManager,
  ) {}

  /** Returns what removes the note. Each has an item of its own, so that tabs never overwrite each other's. */
  add(order: Order): () => void {
    const item = this.#unsentPrefix + toHex(crypto.getRandomValues(new Uint8Array(8)));
    let release!: () => void;
    const removed = new Promise<void>((resolve) => (release = resolve));
    void this.locks?.request(item, () => removed);
    this.#trySet(
      item,
      JSON.stringify(order, (name, value) => (name === "amount" ? String(value) : value)),
    );
    return () => (this.storage.removeItem(item), release());
  }

  /** Hands over each order that an earlier page has left unsigned, once that page has gone, or at once if that cannot be told. */
  takeLeft(onOrder: (order: Order, hasPageGone: boolean) => void): void {
    const take = (item: string): void => {
      const json = this.storage.getItem(item);
      this.storage.removeItem(item);
      if (json)
        onOrder(
          JSON.parse(json, (name, value) => (name === "amount" ? BigInt(value) : value)),
          !!this.locks,
        );
    };
    for (const item of Object.keys(this.storage).filter((it) => it.startsWith(this.#unsentPrefix)))
      if (this.locks) void this.locks.request(item, () => take(item));
      else take(item);
  }

  /** Newest first. */
  answers(): string[] {
    return this.storage.getItem(this.#answersItem)?.split("\n") ?? [];
  }

  addAnswer(text: string): void {
    this.#trySet(this.#answersItem, [text, ...this.answers()].slice(0, ANSWERS_KEPT).join("\n"));
  }

  known<Kind extends keyof Known>(kind: Kind): Known[Kind] | null {
    return JSON.parse(this.storage.getItem(`${kind}.${this.prefix}`) ?? "null");
  }

  setKnown<Kind extends keyof Known>(kind: Kind, value: Known[Kind]): void {
    this.#trySet(`${kind}.${this.prefix}`, JSON.stringify(value));
  }

  get #answersItem(): string {
    return `answers.${this.prefix}`;
  }

  get #unsentPrefix(): string {
    return `unsent.${this.prefix}`;
  }

  #trySet(item: string, value: string): void {
    try {
      this.storage.setItem(item, value);
    } catch {
      // A full store must not stop an order, and the page still shows it.
    }
  }
}
