// Whether a proof is recent. See docs/design/client-policy.md.
//
// **`fresh.estimate`.** For each subnet the client keeps an *estimate* of the present block time, as an
// offset from its monotonic clock. It starts from a *trusted time*, such as that of the shop which serves the
// network file, or else by `fresh.asked`. Any later verified certificate raises it.
//
// **`fresh.window`.** A proof is *fresh* if its block time is at most 2 s before the estimate, taken when the
// read was made or the update arrived. A fresh proof is accepted at once. An idle subnet certifies every
// 1.5 s, so it passes. An answer may then age on its way, so it is judged once more as it is given, and is
// marked if it fails. An estimate that was asked for may be far ahead, so that goes by `fresh.clock` if it is less.
//
// **`fresh.sleep`.** Sleep may stop the monotonic clock. If it and the date drift over 1 s apart, the client
// drops its estimates and its trusted time.
//
// **`fresh.clock`.** The time that the TypeScript client gives its application is the later of the trusted
// time and every certified time, each counted on by the monotonic clock. So a change of the date does not
// move it, and the first proof after sleep puts it right. `checkedTimeMs` waits for that.

import type { Stamp } from "./proof.ts";

const AGE_MS_MAX = 2000;
const ANSWER_LASTS_MS = 600_000;
const CLOCKS_DISAGREE_MS = 1000;

/**
 * Estimates each subnet's present block time, as an offset from the monotonic clock.
 * The device's date is never taken for the time, since a date that is slow would make old proofs look fresh.
 */
export class Freshness {
  #trustedOffsetMs?: number;
  /** By subnet, once it has shown a certificate. `askedMs` is when the time request that last confirmed it was sent. */
  #estimates: ({ offsetMs: number; askedMs?: number } | undefined)[] = [];
  /** For each subnet that has given nothing fresh of late, since when. */
  #doubtedSinceMs: (number | undefined)[] = [];
  /** For each subnet, the highest offset of any certificate. It is never forgotten: the monotonic clock may stop, but it does not jump ahead. */
  readonly #passedOffsetsMs: number[] = [];
  readonly #givenOffsetMs?: number;
  #dateOffsetMs = Date.now() - performance.now();
  /** When a sleep was last noticed. */
  #wokeMs = -Infinity;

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

  /** If not, no proof will be fresh until the subnet has been asked for the time. */
  canJudge(subnet: number): boolean {
    return this.ageMsMax === Infinity || this.#offsetMs(subnet) !== undefined;
  }

  /** Rule `fresh.asked`. Whether the estimate rests on an answer so old that the clocks may have drifted apart since. */
  isDue(subnet: number): boolean {
    return performance.now() - (this.#estimates[subnet]?.askedMs ?? Infinity) > ANSWER_LASTS_MS;
  }

  /** How long it is since the subnet gave a fresh proof, if it has given others since. */
  doubtedMs(subnet: number): number {
    return performance.now() - (this.#doubtedSinceMs[subnet] ?? Infinity);
  }

  /** `atMs` is on the monotonic clock. Without an estimate, the age is infinite. */
  ageMs({ subnet, timeUs }: Stamp, atMs: number): number {
    return atMs + (this.#offsetMs(subnet) ?? Infinity) - timeUs / 1000;
  }

  /** Rule `fresh.window`. */
  isFresh(stamp: Stamp, atMs: number): boolean {
    return this.ageMs(stamp, atMs) <= this.ageMsMax;
  }

  /** The same for an answer that is about to be given. */
  isStillFresh(stamp: Stamp): boolean {
    const [{ subnet, timeUs }, nowMs] = [stamp, performance.now()];
    const passedMs = this.canJudge(subnet) ? this.timeMs(subnet) : undefined;
    return this.isFresh(stamp, nowMs) || (passedMs ?? Infinity) - timeUs / 1000 <= this.ageMsMax;
  }

  /** Rule `fresh.estimate`. A certified time has passed, whoever brought the certificate, so it can only raise the estimate. */
  observe({ subnet, timeUs }: Stamp): void {
    const [shownMs, offsetMs] = [timeUs / 1000 - performance.now(), this.#offsetMs(subnet)];
    this.#passedOffsetsMs[subnet] = Math.max(this.#passedOffsetsMs[subnet] ?? shownMs, shownMs);
    if (offsetMs !== undefined)
      this.#estimates[subnet] = { ...this.#estimates[subnet], offsetMs: Math.max(offsetMs, shownMs) };
  }

  /** Rule `fresh.asked`. The certificate was made after `sentMs`, so the subnet's time was then no later than the stamp's. */
  noteAnswer(stamp: Stamp, sentMs: number): void {
    const { subnet, timeUs } = stamp;
    const [mostMs, oldMs] = [timeUs / 1000 - sentMs, this.#offsetMs(subnet)];
    const isOldGood =
      oldMs !== undefined && oldMs >= timeUs / 1000 - performance.now() && !this.isDue(subnet);
    // The monotonic clock has not counted a sleep that followed the request.
    if (sentMs >= this.#wokeMs)
      this.#estimates[subnet] = { offsetMs: isOldGood ? Math.min(oldMs, mostMs) : mostMs, askedMs: sentMs };
    this.observe(stamp);
  }

  noteFresh(subnet: number): void {
    this.#doubtedSinceMs[subnet] = undefined;
  }

  noteOld(subnet: number, atMs: number): void {
    this.#doubtedSinceMs[subnet] ??= atMs;
  }

  #offsetMs(subnet: number): number | undefined {
    this.#forgetAfterSleep();
    return this.#estimates[subnet]?.offsetMs ?? this.#trustedOffsetMs;
  }

  /** Rule `fresh.sleep`. */
  #forgetAfterSleep(): void {
    const dateOffsetMs = Date.now() - performance.now();
    if (Math.abs(dateOffsetMs - this.#dateOffsetMs) <= CLOCKS_DISAGREE_MS) return;
    [this.#dateOffsetMs, this.#wokeMs] = [dateOffsetMs, performance.now()];
    this.#trustedOffsetMs = undefined;
    this.#estimates = [];
    this.#doubtedSinceMs = [];
  }
}
