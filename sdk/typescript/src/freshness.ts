// Whether a proof is recent. The numbered rules are those of docs/client-policy.md.

import type { Stamp } from "./proof.ts";

const AGE_MS_MAX = 2000;
const COMPARISON_LASTS_MS = 60_000;
const CLOCKS_DISAGREE_MS = 1000;

/**
 * Estimates each subnet's present block time, as an offset from the monotonic clock.
 * The device's date is never taken for the time, since a date that is slow would make old proofs look fresh.
 */
export class Freshness {
  #trustedOffsetMs?: number;
  /** For each subnet, the highest offset that a verified certificate has shown. */
  #certifiedOffsetsMs: number[] = [];
  #comparisons: ({ offsetMs: number; untilMs: number } | undefined)[] = [];
  #dateOffsetMs = Date.now() - performance.now();

  constructor(
    trustedTimeMs: number | undefined,
    private readonly ageMsMax = AGE_MS_MAX,
  ) {
    if (trustedTimeMs !== undefined) this.#trustedOffsetMs = trustedTimeMs - performance.now();
  }

  /** If not, no proof will be fresh, and sources must be compared. */
  canJudge(subnet: number): boolean {
    return this.ageMsMax === Infinity || this.#offsetMs(subnet) !== undefined;
  }

  /** Rule F3. `atMs` is on the monotonic clock. */
  isFresh({ subnet, timeUs }: Stamp, atMs: number): boolean {
    const ageMs = atMs + (this.#offsetMs(subnet) ?? Infinity) - timeUs / 1000;
    return ageMs <= this.ageMsMax;
  }

  /** Rule F2. A certified time has passed, whoever brought the certificate, so it can only raise the estimate. */
  observe({ subnet, timeUs }: Stamp): void {
    const offsetMs = timeUs / 1000 - performance.now();
    this.#certifiedOffsetsMs[subnet] = Math.max(this.#certifiedOffsetsMs[subnet] ?? offsetMs, offsetMs);
    const comparison = this.#comparisons[subnet];
    if (comparison) comparison.offsetMs = Math.max(comparison.offsetMs, offsetMs);
  }

  /** Rule F5. Takes the newest proof of a comparison, which arrived at `atMs`, for the present. */
  adopt({ subnet, timeUs }: Stamp, atMs: number): void {
    this.#comparisons[subnet] = { offsetMs: timeUs / 1000 - atMs, untilMs: atMs + COMPARISON_LASTS_MS };
  }

  #offsetMs(subnet: number): number | undefined {
    this.#forgetAfterSleep();
    const comparison = this.#comparisons[subnet];
    if (comparison && performance.now() < comparison.untilMs) return comparison.offsetMs;
    if (this.#trustedOffsetMs === undefined) return undefined;
    return Math.max(this.#trustedOffsetMs, this.#certifiedOffsetsMs[subnet] ?? -Infinity);
  }

  /** Rule F6. */
  #forgetAfterSleep(): void {
    const dateOffsetMs = Date.now() - performance.now();
    if (Math.abs(dateOffsetMs - this.#dateOffsetMs) <= CLOCKS_DISAGREE_MS) return;
    this.#dateOffsetMs = dateOffsetMs;
    this.#trustedOffsetMs = undefined;
    this.#certifiedOffsetsMs = [];
    this.#comparisons = [];
  }
}
