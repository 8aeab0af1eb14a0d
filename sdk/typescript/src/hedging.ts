// Getting one good answer from sources that may be dead, silent or lying.
// The numbered rules are those of docs/client-policy.md.

import { Invalid } from "./errors.ts";
import type { Proof } from "./proof.ts";
import type { Source } from "./sources.ts";
import type { Attempt, Transport } from "./transport.ts";
import type { Answer, Rejection } from "./wire.ts";

/** Rule H1. How long a source may be silent. */
export const SILENCE_MS = {
  connect: 200,
  read: 160,
  page: 1000,
  call: 350,
  accepted: 1000,
  update: 2500,
};
const ROUND_MS_FIRST = 1000;
const ROUND_MS_MAX = 8000;

/** Something that the client worked around. */
export interface Trouble {
  subnet: number;
  /** The address of the gateway or replica. */
  source: string;
  kind: "unreachable" | "silent" | "rejected" | "stale" | "lied";
  detail: string;
}

/** What the requests of one client share. */
export interface HedgingContext {
  transport: Transport;
  onTrouble(trouble: Trouble): void;
}

/** A request as it goes to one source. */
export interface Message extends Pick<Attempt, "key" | "bytes"> {
  /** Sent when the request is withdrawn from that source. */
  cancellation?: Uint8Array;
  /** Judges a proof from that source. Throws `Invalid` for a lie. */
  onProof(proof: Proof): Promise<void>;
}

/** A request that goes to more and more sources until it is answered. A subclass says what an answer is. */
export abstract class HedgedRequest<T> {
  readonly result: Promise<T>;
  protected isEnded = false;
  protected lastTrouble?: string;
  /** Whether the next hedge is to compare sources. */
  protected isComparing = false;
  readonly #attempts = new Map<Source, Attempt & Message>();
  readonly #tried = new Set<Source>();
  #rounds = 0;
  #hasBeenSent = false;
  #timer?: ReturnType<typeof setTimeout>;
  /** The proofs that are being verified. */
  readonly #verifying = new Set<Promise<void>>();
  #resolve!: (value: T) => void;
  #reject!: (error: unknown) => void;

  constructor(
    private readonly hedging: HedgingContext,
    readonly subnet: number,
    private readonly silenceMs: number,
  ) {
    this.result = new Promise((resolve, reject) => ([this.#resolve, this.#reject] = [resolve, reject]));
  }

  protected abstract message(source: Source): Message;

  /** Hears of a rejection, after the request has been withdrawn from that source and hedged. */
  protected onRejection(_source: Source, _rejection: Rejection): void {}

  /** Hears that a hedge went unanswered, before the next round starts. */
  protected onRoundLost(): void {}

  /** Sends the request to the primary alone, with a new timer. */
  start(): void {
    const primary = this.#sources.primary(this.subnet);
    this.#reset();
    this.#hasBeenSent = false;
    this.#expect(SILENCE_MS.connect);
    this.sendTo(primary);
  }

  fail(error: unknown): void {
    this.#end();
    this.#reject(error);
  }

  protected finish(value: T): void {
    this.#end();
    this.#resolve(value);
  }

  protected get isWaitingAnywhere(): boolean {
    return this.#attempts.size > 0;
  }

  protected hasTried(source: Source): boolean {
    return this.#tried.has(source);
  }

  protected sendTo(source: Source): void {
    if (this.isEnded) return;
    this.withdrawFrom(source);
    const attempt: Attempt & Message = {
      ...this.message(source),
      source,
      onSent: () => {
        if (!this.#hasBeenSent && this.#rounds === 0) this.#expect(this.silenceMs);
        this.#hasBeenSent = true;
      },
      onAnswer: (answer) => this.#onAnswer(attempt, answer),
      onFailure: (error) => this.#onFailure(source, error),
    };
    this.#attempts.set(source, attempt);
    this.#tried.add(source);
    this.hedging.transport.send(attempt);
  }

  protected withdrawFrom(source: Source): void {
    const attempt = this.#attempts.get(source);
    if (attempt) this.hedging.transport.remove(attempt, attempt.cancellation);
    this.#attempts.delete(source);
  }

  /** Rules C2 and C4. `winner` gave an acceptable answer. If more are to come, it alone has `nextMs` to send the next. */
  protected prefer(winner: Source, nextMs?: number): void {
    if (this.#tried.size > 1) {
      for (const source of this.#tried) this.#sources.demote(source);
      this.#sources.promote(winner, this.subnet);
    }
    if (nextMs === undefined) return;
    this.#reset(winner);
    this.#hasBeenSent = true;
    this.#expect(nextMs);
    if (!this.#attempts.has(winner)) this.sendTo(winner);
  }

  /** Rule H3. */
  protected hedgeNow(): void {
    if (this.#rounds === 0 && !this.isEnded) this.#hedge();
  }

  protected report(source: Source, kind: Trouble["kind"], detail: string): void {
    this.lastTrouble = detail;
    this.hedging.onTrouble({ subnet: this.subnet, source: source.url, kind, detail });
  }

  get #sources() {
    return this.hedging.transport.sources;
  }

  #onAnswer({ source, onProof }: Attempt & Message, answer: Answer): void {
    if ("lasting" in answer) {
      this.report(source, "rejected", answer.kind);
      this.withdrawFrom(source);
      this.hedgeNow();
      return this.onRejection(source, answer);
    }
    const verifying = onProof(answer)
      .catch((error) => {
        if (!(error instanceof Invalid)) return this.fail(error);
        const isWaitingThere = this.#attempts.has(source);
        this.hedging.transport.disconnect(source, error);
        if (!isWaitingThere) this.#onFailure(source, error);
      })
      .finally(() => this.#verifying.delete(verifying));
    this.#verifying.add(verifying);
  }

  /** Rules H3 and H4. */
  #onFailure(source: Source, error: Error): void {
    this.#attempts.delete(source);
    const isLie = error instanceof Invalid;
    this.report(source, isLie ? "lied" : "unreachable", error.message);
    if (isLie && this.#rounds === 0) return this.hedgeNow();
    const [next] = this.#untried();
    if (next) this.sendTo(next);
  }

  /** Rules H2 and H5. */
  #onOverdue(): void {
    if (this.#rounds === 0) {
      for (const source of this.#attempts.keys()) this.report(source, "silent", "silence");
      return this.#hedge();
    }
    this.onRoundLost();
    if (this.isEnded) return;
    const primary = this.#sources.primary(this.subnet);
    for (const source of this.#attempts.keys()) if (source !== primary) this.withdrawFrom(source);
    if (this.#untried().length === 0) this.#tried.clear();
    this.#tried.add(primary);
    // The same attempt is repeated, so that a slow answer to its first copy still counts.
    const waiting = this.#attempts.get(primary);
    if (waiting) this.hedging.transport.send(waiting);
    else this.sendTo(primary);
    this.#hedge();
  }

  #hedge(): void {
    const roundMs = Math.min(ROUND_MS_MAX, ROUND_MS_FIRST * 2 ** this.#rounds++);
    this.#expect(roundMs * (0.75 + Math.random() / 2));
    const untried = this.#untried();
    if (untried.length === 0) return;
    for (const source of untried.slice(0, this.#sources.hedgeWidth(untried[0], this.isComparing)))
      this.sendTo(source);
  }

  /** Those with a connection come first. */
  #untried(): Source[] {
    const cost = (source: Source) => (this.hedging.transport.isConnected(source) ? 0 : 1);
    return this.#sources.untried(this.subnet, this.#tried).sort((a, b) => cost(a) - cost(b));
  }

  /** Rule H1. The request is overdue after `ms`, and after the proofs that have arrived by then are judged. */
  #expect(ms: number): void {
    clearTimeout(this.#timer);
    const timer = setTimeout(async () => {
      await Promise.all(this.#verifying);
      if (this.#timer === timer) this.#onOverdue();
    }, ms + this.hedging.transport.distanceMs);
    this.#timer = timer;
  }

  /** Forgets every source but `kept`. */
  #reset(kept?: Source): void {
    for (const source of this.#attempts.keys()) if (source !== kept) this.withdrawFrom(source);
    this.#tried.clear();
    if (kept) this.#tried.add(kept);
    this.#rounds = 0;
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  #end(): void {
    this.isEnded = true;
    this.#reset();
  }
}

/** Starts a request, and fails it with `cutShort()` if the signal fires first. */
export async function run<T>(
  request: HedgedRequest<T>,
  signal: AbortSignal,
  cutShort: () => Error,
): Promise<T> {
  if (signal.aborted) throw cutShort();
  const giveUp = () => request.fail(cutShort());
  signal.addEventListener("abort", giveUp);
  try {
    request.start();
    return await request.result;
  } finally {
    signal.removeEventListener("abort", giveUp);
  }
}
