// Whether a proof is recent. The rules are those of docs/client-policy.md.

import type { Stamp } from "./proof.ts";
import type { Source } from "./sources.ts";

const AGE_MS_MAX = 2000;
const COMPARISON_LASTS_MS = 60_000;
/** Long enough to hear from f + 1 replicas, one dial at a time. */
const CONFIRMATION_LASTS_MS = 300_000;
/** Twice the age at which a member refuses to serve a state. */
const DOUBTED_AGE_MS = 10_000;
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
  /** For each subnet that has given nothing fresh of late: since when, and the offsets that replicas have shown since. */
  #doubts: ({ sinceMs: number; replicas: Map<Source, { offsetMs: number; atMs: number }> } | undefined)[] =
    [];
  /** For each subnet, the highest offset of any certificate, which is never forgotten: the monotonic clock may stop, but it does not jump ahead. */
  readonly #passedOffsetsMs: number[] = [];
  readonly #givenOffsetMs?: number;
  #dateOffsetMs = Date.now() - performance.now();

  constructor(
    trustedTimeMs: number | undefined,
    private readonly ageMsMax = AGE_MS_MAX,
  ) {
    if (trustedTimeMs !== undefined) this.#trustedOffsetMs = trustedTimeMs - performance.now();
    this.#givenOffsetMs = this.#trustedOffsetMs;
  }

  /** Rule `fresh.clock`. */
  timeMs(subnet: number): number | undefined {
    const offsetMs = Math.max(this.#givenOffsetMs ?? -Infinity, this.#passedOffsetsMs[subnet] ?? -Infinity);
    return offsetMs === -Infinity ? undefined : performance.now() + offsetMs;
  }

  /** If not, no proof will be fresh, and sources must be compared. */
  canJudge(subnet: number): boolean {
    return this.ageMsMax === Infinity || this.#offsetMs(subnet) !== undefined;
  }

  /** Whether the client has a trusted time, which only f + 1 replicas can overrule. */
  get isTrusting(): boolean {
    this.#forgetAfterSleep();
    return this.#trustedOffsetMs !== undefined;
  }

  /** How long it is since the subnet gave a fresh proof, if it has given others since. */
  doubtedMs(subnet: number): number {
    return performance.now() - (this.#doubts[subnet]?.sinceMs ?? Infinity);
  }

  /** Rule `fresh.window`. `atMs` is on the monotonic clock. */
  isFresh({ subnet, timeUs }: Stamp, atMs: number): boolean {
    const ageMs = atMs + (this.#offsetMs(subnet) ?? Infinity) - timeUs / 1000;
    return ageMs <= this.ageMsMax;
  }

  /** Rule `fresh.names`. Whether a stale proof was old at `atMs` on more than one clock's word, since any one may be fast. */
  isSurelyOld({ subnet, timeUs }: Stamp, atMs: number): boolean {
    if (!this.canJudge(subnet)) return false;
    const shownMs = timeUs / 1000 - atMs;
    const certifiedAgeMs = (this.#certifiedOffsetsMs[subnet] ?? -Infinity) - shownMs;
    return certifiedAgeMs > this.ageMsMax || this.#isOldByBothClocks(shownMs);
  }

  /** Rule `fresh.estimate`. A certified time has passed, whoever brought the certificate, so it can only raise the estimate. */
  observe({ subnet, timeUs }: Stamp): void {
    const offsetMs = timeUs / 1000 - performance.now();
    this.#certifiedOffsetsMs[subnet] = Math.max(this.#certifiedOffsetsMs[subnet] ?? offsetMs, offsetMs);
    this.#passedOffsetsMs[subnet] = Math.max(this.#passedOffsetsMs[subnet] ?? offsetMs, offsetMs);
    const comparison = this.#comparisons[subnet];
    if (comparison) comparison.offsetMs = Math.max(comparison.offsetMs, offsetMs);
  }

  noteFresh(subnet: number): void {
    this.#doubts[subnet] = undefined;
  }

  /**
   * Rule `fresh.overruled`. Notes a proof that was not fresh when it arrived at `atMs`. One of f + 1 replicas is honest, so the newest
   * that they have shown is the present, whatever the client was told. But leavers do not count among the f, so no number of replicas
   * overrules both a trusted time and the device's date.
   */
  noteOld({ subnet, timeUs }: Stamp, atMs: number, source: Source, faults: number): void {
    const { replicas } = (this.#doubts[subnet] ??= { sinceMs: atMs, replicas: new Map() });
    if (source.subnet !== undefined) replicas.set(source, { offsetMs: timeUs / 1000 - atMs, atMs });
    const recent = [...replicas.values()].filter((shown) => atMs - shown.atMs < CONFIRMATION_LASTS_MS);
    const shownMs = Math.max(...recent.map(({ offsetMs }) => offsetMs));
    if (recent.length > faults && !this.#isOldByBothClocks(shownMs)) this.#adopt(subnet, shownMs);
  }

  #isOldByBothClocks(offsetMs: number): boolean {
    return Math.min(this.#trustedOffsetMs ?? -Infinity, this.#dateOffsetMs) - offsetMs > DOUBTED_AGE_MS;
  }

  /** Rule `fresh.untrusted`. A client without a trusted time takes the newest proof of a comparison for the present. */
  noteNewest({ subnet, timeUs }: Stamp, atMs: number): void {
    this.#adopt(subnet, Math.max(timeUs / 1000 - atMs, this.#certifiedOffsetsMs[subnet] ?? -Infinity));
  }

  #adopt(subnet: number, offsetMs: number): void {
    this.#comparisons[subnet] = { offsetMs, untilMs: performance.now() + COMPARISON_LASTS_MS };
  }

  #offsetMs(subnet: number): number | undefined {
    this.#forgetAfterSleep();
    const comparison = this.#comparisons[subnet];
    if (comparison && performance.now() < comparison.untilMs) return comparison.offsetMs;
    if (this.#trustedOffsetMs === undefined) return undefined;
    return Math.max(this.#trustedOffsetMs, this.#certifiedOffsetsMs[subnet] ?? -Infinity);
  }

  /** Rule `fresh.sleep`. */
  #forgetAfterSleep(): void {
    const dateOffsetMs = Date.now() - performance.now();
    if (Math.abs(dateOffsetMs - this.#dateOffsetMs) <= CLOCKS_DISAGREE_MS) return;
    this.#dateOffsetMs = dateOffsetMs;
    this.#trustedOffsetMs = undefined;
    this.#certifiedOffsetsMs = [];
    this.#comparisons = [];
    this.#doubts = [];
  }
}
