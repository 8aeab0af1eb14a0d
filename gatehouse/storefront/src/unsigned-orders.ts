// Orders that wait to be signed. The client keeps a call only once it is signed, and signing may wait for the network.
//
// A note can outlast its order's call: a crash undoes the last seconds of `localStorage`, and tabs see each other's changes late.
// The cells refuse a repeat of any order but a top-up. So another page may sign a top-up only if its note has a token, and whoever
// signs it first uses that token up, on disk.

import { toHex, type Store } from "@tessellate/client";
import type { Order } from "./orders.ts";

/** A top-up gets its token once it has waited this long, so that others do without the write, which a paused tab can hold up. */
const TOKEN_AFTER_MS = 300;
const USED_TOKENS_KEPT = 100;

export interface Note {
  remove(): void;
  /** For a top-up. Once `ready` has resolved, it tells whether this page is the one that may sign. */
  claim(ready: Promise<void>): Promise<boolean>;
}

export interface LeftOrder {
  order: Order;
  token?: string;
  /** Whether it is safe to place. */
  mayPlace: boolean;
}

export class UnsignedOrders {
  readonly #prefix: string;

  constructor(
    private readonly storage: Storage,
    private readonly store: Required<Store>,
    prefix: string,
    /** A page holds the lock of each of its notes, so the next can tell that it has gone. Only a secure context has them. */
    private readonly locks?: LockManager,
  ) {
    this.#prefix = `unsent.${prefix}`;
  }

  /** Gives nothing if the note cannot be stored. Each has an item of its own, so that tabs never overwrite each other's. */
  add(order: Order, token?: string): Note | undefined {
    const item = `${this.#prefix}${Math.round(1000 * (performance.timeOrigin + performance.now()))}.${randomName()}`;
    if (!this.#write(item, order, token)) return undefined;
    let release!: () => void;
    const removed = new Promise<void>((resolve) => (release = resolve));
    void this.locks?.request(item, () => removed);
    return {
      remove: () => (this.storage.removeItem(item), release()),
      claim: async (ready) => {
        const timer = setTimeout(() => this.#write(item, order, (token ??= randomName())), TOKEN_AFTER_MS);
        await ready.finally(() => clearTimeout(timer));
        return !token || this.#useUp(token);
      },
    };
  }

  /** Hands over each order that an earlier page has left, oldest first, once that page has gone, or at once if that cannot be told. */
  takeLeft(onOrder: (left: LeftOrder) => void): void {
    const take = (item: string): void => {
      const json = this.storage.getItem(item);
      this.storage.removeItem(item);
      if (!json) return;
      const { token, ...order } = JSON.parse(json, (name, value) =>
        name === "amount" ? BigInt(value) : value,
      );
      onOrder({ order, token, mayPlace: !!this.locks && (order.op !== "topup" || !!token) });
    };
    for (const item of Object.keys(this.storage)
      .filter((it) => it.startsWith(this.#prefix))
      .sort())
      if (this.locks) void this.locks.request(item, () => take(item));
      else take(item);
  }

  #write(item: string, order: Order, token?: string): boolean {
    try {
      this.storage.setItem(
        item,
        JSON.stringify({ ...order, token }, (name, value) => (name === "amount" ? String(value) : value)),
      );
      return true;
    } catch {
      return false;
    }
  }

  /** Resolves with whether it was unused. */
  async #useUp(token: string): Promise<boolean> {
    let wasUnused = false;
    await this.store.save(`tokens.${this.#prefix}`, (saved) => {
      const used = saved?.split(" ") ?? [];
      wasUnused = !used.includes(token);
      return [...new Set([token, ...used])].slice(0, USED_TOKENS_KEPT).join(" ");
    });
    return wasUnused;
  }
}

function randomName(): string {
  return toHex(crypto.getRandomValues(new Uint8Array(8)));
}
