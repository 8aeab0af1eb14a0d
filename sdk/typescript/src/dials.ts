// **`dials.budget`.** How often a client may try to open a connection.
//
// Every dial counts. Three are free, and after them each waits 3 to 3.5 s, drawn at random. That is the
// slowest pace that still gives an answer within 5 s of a partition's end. Every 30 s without a dial earns
// one back. So does the client's first dial to a source, if that rejects the request for any reason but
// `Overloaded`.

const EARNED_BACK_MS = 30_000;
/** The longest gap leaves time for an answer within 5 s of a partition's end. */
const GAP_MS = { fixed: 2750, jittered: 500 };

/** Rule `sources.replicas`. Dials of the last resort have gaps of their own, so that they never hold up the others. */
export type Tier = "ordinary" | "lastResort";

/** A random wait from 50% to 150% of `ms`, so that clients which failed together do not return together. */
export function jittered(ms: number): number {
  return ms * (0.5 + Math.random());
}

/** One budget for all of a client's requests. A dial counts whether or not it succeeds. */
export class DialBudget {
  #spent = 0;
  #lastMs = -Infinity;
  readonly #nextMs: Record<Tier, number> = { ordinary: -Infinity, lastResort: -Infinity };

  constructor(private readonly free: number) {}

  get hasFreeDial(): boolean {
    return this.#owed < this.free;
  }

  /** Whether a dial has been allowed for 30 s, and none was made. */
  isRested(tier: Tier): boolean {
    return performance.now() >= this.#nextMs[tier] + EARNED_BACK_MS;
  }

  /** How long until the next dial is allowed, if its gap is `longerMs` more than usual. */
  waitMs(tier: Tier, longerMs = 0): number {
    return this.hasFreeDial ? 0 : Math.max(0, this.#nextMs[tier] + longerMs - performance.now());
  }

  spend(tier: Tier): void {
    [this.#spent, this.#lastMs] = [Math.min(this.#owed + 1, this.free), performance.now()];
    const gapMs = GAP_MS.fixed + jittered(GAP_MS.jittered);
    this.#nextMs[tier] = this.#lastMs + (tier === "ordinary" ? gapMs : 2 * gapMs);
  }

  refund(): void {
    this.#spent = Math.max(0, this.#spent - 1);
  }

  get #owed(): number {
    return Math.max(0, this.#spent - Math.floor((performance.now() - this.#lastMs) / EARNED_BACK_MS));
  }
}
