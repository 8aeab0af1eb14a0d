// Rule `dials.budget` of docs/client-policy.md: how often a client may try to open a connection.

const EARNED_BACK_MS = 30_000;
const GAP_MS = { unconnected: { first: 1000, max: 4000 }, connected: { first: 8000, max: 30_000 } };
/** By then both gaps have reached their maximum. */
const DOUBLINGS_MAX = 2;

/** A random wait from 50% to 150% of `ms`, so that clients which failed together do not return together. */
export function jittered(ms: number): number {
  return ms * (0.5 + Math.random());
}

/** One budget for all of a client's requests. A dial counts whether or not it succeeds. */
export class DialBudget {
  #spent = 0;
  #lastMs = -Infinity;
  #jitter = 1;

  constructor(private readonly free: number) {}

  /** Whether a dial now would be the first in 30 s. */
  get isRested(): boolean {
    return performance.now() - this.#lastMs >= EARNED_BACK_MS;
  }

  /** How long until the next dial is allowed. `hasConnection` counts one that is still opening. */
  waitMs(hasConnection: boolean): number {
    const doublings = this.#owed - this.free;
    if (doublings < 0) return 0;
    const { first, max } = hasConnection ? GAP_MS.connected : GAP_MS.unconnected;
    return Math.max(
      0,
      this.#lastMs + Math.min(max, first * 2 ** doublings) * this.#jitter - performance.now(),
    );
  }

  spend(): void {
    this.#spent = Math.min(this.#owed + 1, this.free + DOUBLINGS_MAX);
    [this.#lastMs, this.#jitter] = [performance.now(), jittered(1)];
  }

  get #owed(): number {
    return Math.max(0, this.#spent - Math.floor((performance.now() - this.#lastMs) / EARNED_BACK_MS));
  }
}
