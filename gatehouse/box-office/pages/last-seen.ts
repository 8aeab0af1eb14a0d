// What the page last showed of an account, so that a reload in an outage does not take tickets and pending orders off the screen.

import { fromHex, toHex } from "@tessellate/client";
import type { Follower } from "../shared/follower.ts";
import type { Session } from "../shared/session.ts";

const ITEM = "gatehouse.last-seen";

export class LastSeen {
  /** Another key, cell or module makes it useless. */
  readonly #of: string;

  constructor(
    { key, welcome }: Session,
    private readonly follower: Follower,
  ) {
    this.#of = [welcome.network.id, welcome.cell, welcome.module, toHex(key)].join();
  }

  save(): void {
    const seen = this.#watches.map((watch) => watch.seen);
    try {
      if (seen[1]?.isStale === false && this.follower.number === undefined) localStorage.removeItem(ITEM);
      else if (seen.every(Boolean) && !seen[2]!.isStale)
        localStorage.setItem(ITEM, JSON.stringify({ of: this.#of, seen }, tagged));
    } catch {
      // A full store must not stop the page.
    }
  }

  /** Gives the follower what it has not heard for itself, marked as stale. */
  restore(): void {
    const saved = JSON.parse(localStorage.getItem(ITEM) ?? "null", untagged);
    if (saved?.of !== this.#of) return;
    for (const [index, watch] of this.#watches.entries()) {
      if (watch === this.follower.account && this.follower.number !== saved.seen[1].values[0]) return;
      watch.assume(saved.seen[index]);
    }
  }

  get #watches(): Follower["event" | "holder" | "account"][] {
    return [this.follower.event, this.follower.holder, this.follower.account];
  }
}

function tagged(_: string, value: unknown): unknown {
  if (value instanceof Uint8Array) return { $bytes: toHex(value) };
  return typeof value === "bigint"
    ? { $bigint: String(value) }
    : value === undefined
      ? { $absent: true }
      : value;
}

function untagged(_: string, value: { $bytes?: string; $bigint?: string; $absent?: true } | null): unknown {
  if (value?.$bytes !== undefined) return fromHex(value.$bytes);
  return value?.$bigint ? BigInt(value.$bigint) : value?.$absent ? undefined : value;
}
