// Notes of the orders that have no answer yet. The client keeps a call only once it is signed, and signing may wait for the network.

import { toHex } from "@tessellate/client";
import type { Order } from "./orders.ts";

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

  /** Removes all notes, and returns their orders. */
  take(): Order[] {
    const items = Object.entries<string>(this.storage).filter(([item]) => item.startsWith(this.prefix));
    for (const [item] of items) this.storage.removeItem(item);
    return items.map(([, json]) =>
      JSON.parse(json, (name, value) => (name === "amount" ? BigInt(value) : value)),
    );
  }
}
