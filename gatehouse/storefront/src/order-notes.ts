// Notes of the orders that have no answer yet, and of the last answers. The client keeps a call only once it is signed, and signing
// may wait for the network.

import { toHex } from "@tessellate/client";
import type { Order } from "./orders.ts";

const ANSWERS_KEPT = 10;

export class OrderNotes {
  constructor(
    private readonly storage: Storage,
    private readonly prefix: string,
  ) {}

  /** Returns what removes the note. Each has an item of its own, so that tabs never overwrite each other's. */
  add(order: Order): () => void {
    const item = this.prefix + toHex(crypto.getRandomValues(new Uint8Array(8)));
    try {
      this.storage.setItem(
        item,
        JSON.stringify(order, (name, value) => (name === "amount" ? String(value) : value)),
      );
    } catch {
      // A full store must not stop the order.
    }
    return () => this.storage.removeItem(item);
  }

  /** Newest first. */
  answers(): string[] {
    return this.storage.getItem(this.#answersItem)?.split("\n") ?? [];
  }

  addAnswer(text: string): void {
    try {
      this.storage.setItem(this.#answersItem, [text, ...this.answers()].slice(0, ANSWERS_KEPT).join("\n"));
    } catch {
      // The page still shows it.
    }
  }

  get #answersItem(): string {
    return `answers.${this.prefix}`;
  }

  /** Removes all notes of orders, and returns those. */
  take(): Order[] {
    const items = Object.entries<string>(this.storage).filter(([item]) => item.startsWith(this.prefix));
    for (const [item] of items) this.storage.removeItem(item);
    return items.map(([, json]) =>
      JSON.parse(json, (name, value) => (name === "amount" ? BigInt(value) : value)),
    );
  }
}
