// Getting one good answer from sources that may be dead, silent or lying.
// See docs/design/client-policy.md.
//
// All times are on a monotonic clock. A wait that is *jittered* is drawn from 50% to 150% of its figure.
//
// **`hedge.next`.** An overdue request is *hedged*: the same bytes go to the next source. It stays where it
// already waits, and the first acceptable answer wins. The next source is the first of those below. All but
// the first need a dial under `dials.budget`, and room under `dials.turn`.
//
// 1. One with a connection, to which the request has not been.
// 2. One whose connection is dead, but has given good answers.
// 3. The first in the list that has not had the request on a live connection for a whole turn, and has not
//    rejected it.
// 4. One whose connection is dead.
// 5. After 30 s without a dial, one that has rejected it.
//
// **`hedge.first`.** If the first source has answered that kind of request before, and has given no old proof
// since, the request goes to a third source only when the second is overdue too. Otherwise the *first hedge*
// goes to the third as well, 80 ms later. After that the request looks for the next source twice a second and
// at each rejection, and goes to every connection that opens.
//
// **`hedge.rounds`.** Later *rounds* follow after 1, 2, 4 and then every 8 s, jittered. Each sends the
// request again to one of the open connections that have rejected it, in turn, and from the third round on to
// all those at which it waits.
//
// **`hedge.failed`.** A rejection, a proof that is not fresh, or a broken connection brings the next step of
// `hedge.first` forward. A source that sent a false proof or malformed bytes is disconnected. A request that
// every source has rejected is sent again within 2 s, jittered, or after 5 s if the subnet has stalled.

import { jittered } from "./dials.ts";
import { Invalid } from "./errors.ts";
import { allowanceForOwnDelayMs, type Awaited } from "./limits.ts";
import type { Attempt } from "./link.ts";
import type { Proof } from "./proof.ts";
import type { Source } from "./sources.ts";
import type { Transport, Waiter } from "./transport.ts";
import type { Answer, Rejection } from "./wire.ts";

/** Rules `hedge.rounds`, `hedge.failed` and `hedge.stalled`. */
const ROUND_MS = { first: 1000, max: 8000, afterRejections: 2000, duringStall: 5000 };
const REPEATED_FROM_ROUND = 3;
/** Rule `hedge.first`. Between a request's second and third copy. */
const STAGGER_MS = 80;
/** Rule `hedge.next`. How often a request that is still unanswered looks for another source. */
const LOOK_EVERY_MS = 500;
/** Rule `limits.bytes`. How long other pages can put off a page's hedge. */
const BUSY_MS_MAX = 4000;
/** Rule `limits.overdue`. How long proofs that are being verified can put off a hedge. */
const VERIFYING_MS_MAX = 1500;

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
export abstract class HedgedRequest<T> implements Waiter {
  readonly result: Promise<T>;
  /** Where to start in place of the primary, if that source has a connection. */
  first?: Source;
  /** The source that last gave an acceptable answer. */
  winner?: Source;
  protected isEnded = false;
  protected lastTrouble?: string;
  /** Whether its message is a read, which can go in the URL of a dial. */
  protected readonly canGoEarly: boolean = false;
  /** Rule `socket.early-read`. What went with each dial. It is the first attempt if that connection is the first to open. */
  readonly #early = new Map<Source, Message>();
  /** Where it waits now. */
  readonly #attempts = new Map<Source, Attempt & Message>();
  /** Where it has been since it last started, with its last attempt at each. */
  readonly #tried = new Map<Source, Attempt>();
  /** Those of them whose connections were dead, or closed before their turns were over. */
  readonly #missed = new Set<Source>();
  readonly #rejections = new Map<Source, Rejection["kind"]>();
  /** How often it has been overdue. The first steps are its first hedge, and the others its later rounds. */
  #steps = 0;
  #isConnecting = false;
  #beganMs = performance.now();
  /** When a connection last opened while it had none. */
  #connectedMs = 0;
  /** When its next step is due. */
  #stepAtMs = 0;
  #timer?: ReturnType<typeof setTimeout>;
  #timerAtMs = 0;
  /** The proofs that are being verified. */
  readonly #verifying = new Set<Promise<void>>();
  #resolve!: (value: T) => void;
  #reject!: (error: unknown) => void;

  constructor(
    private readonly hedging: HedgingContext,
    readonly subnet: number,
    private awaited: Awaited,
  ) {
    this.result = new Promise((resolve, reject) => ([this.#resolve, this.#reject] = [resolve, reject]));
  }

  protected abstract message(source: Source): Message;

  /** Hears of a rejection, after the request has been withdrawn from that source and hedged. */
  protected onRejection(_source: Source, _rejection: Rejection): void {}

  /** Hears that the first hedge went unanswered, before each later round. */
  protected onRound(_round: number): void {}

  /** Sends the request to the primary alone, or else to `first`, with a new timer. */
  start(awaited = this.awaited): void {
    this.#reset();
    this.awaited = awaited;
    const { first } = this;
    this.first = undefined;
    if (!first || !this.#transport.isLinked(first)) return this.#sendToPrimary();
    const { limits } = this.#transport;
    this.#expect(
      limits.silenceMs(awaited) + (this.#transport.isOpen(first) ? 0 : limits.silenceMs("connect")),
    );
    this.sendTo(first);
  }

  fail(error: unknown): void {
    this.#end();
    this.#reject(error);
  }

  onChange(source: Source, error?: Error): void {
    if (this.isEnded) return;
    if (this.#isConnecting) {
      if (error) this.report(source, "unreachable", error.message);
      else this.#connectedMs = performance.now();
      this.#sendToPrimary();
    } else if (!error && this.#round >= 1 && this.#transport.isOpen(source)) {
      // Another request may have made the dial.
      this.onRecovery(source, source.subnet ?? this.subnet);
    }
  }

  /** Rule `hedge.stalled`. */
  onRecovery(source: Source, subnet: number): void {
    if (subnet === this.subnet && !this.#attempts.has(source)) this.sendTo(source);
  }

  protected finish(value: T): void {
    this.#end();
    this.#resolve(value);
  }

  protected get waitingAt(): Source[] {
    return [...this.#attempts.keys()];
  }

  /** How long it has gone without a good answer. */
  protected get waitedMs(): number {
    return performance.now() - this.#beganMs;
  }

  protected hasTried(source: Source): boolean {
    return this.#tried.has(source);
  }

  /** The source must have a connection, open or opening. */
  protected sendTo(source: Source): void {
    if (this.isEnded) return;
    this.withdrawFrom(source);
    const message = this.#early.get(source) ?? this.message(source);
    this.#early.clear();
    this.#missed.delete(source);
    const attempt: Attempt & Message = {
      ...message,
      source,
      onAnswer: (answer) => this.#onAnswer(attempt, answer),
      onLoss: (...loss) => this.#attempts.get(source) === attempt && this.#onLoss(source, ...loss),
    };
    this.#attempts.set(source, attempt);
    this.#tried.delete(source);
    this.#tried.set(source, attempt);
    this.#transport.send(attempt);
  }

  /** Asks a source again, or else the primary if that source has gone. */
  protected askAgain(source: Source): void {
    if (this.#transport.isOpen(source)) this.sendTo(source);
    else if (!this.isEnded) this.start();
  }

  protected withdrawFrom(source: Source): void {
    const attempt = this.#attempts.get(source);
    if (attempt) this.#transport.remove(attempt, attempt.cancellation);
    this.#attempts.delete(source);
  }

  /** How long ago the request was written to this source, if it waits there. */
  protected waitMsAt(source: Source): number | undefined {
    const writtenMs = this.#attempts.get(source)?.writtenMs;
    return writtenMs === undefined ? undefined : performance.now() - writtenMs;
  }

  /** Rules `sources.primary`, `hedge.close` and `limits.slowness`. `winner` gave an acceptable answer. If more are to come, it alone is asked for the `next`. */
  protected prefer(winner: Source, next?: Awaited): void {
    const { sources, limits } = this.#transport;
    this.winner = winner;
    const others = this.waitingAt.flatMap((source) =>
      source === winner ? [] : (this.waitMsAt(source) ?? []),
    );
    const waitMs = this.waitMsAt(winner);
    if (waitMs !== undefined && this.awaited !== "update")
      limits.noteAnswer(this.awaited, waitMs, others.length > 0 ? Math.max(...others) : undefined);
    const wonFromMs = this.#tried.get(winner)?.writtenMs ?? 0;
    for (const [source, { writtenMs = Infinity }] of this.#tried) {
      if (source !== winner) sources.demote(source);
      if (writtenMs < wonFromMs) this.#transport.noteDefeat(source);
    }
    const isSlow = this.awaited === "read" && !next && this.#steps > 0 && this.waitingAt[0] === winner;
    const quicker = this.waitingAt.find((it) => isSlow && it !== winner && this.#transport.isOpen(it));
    if (this.#tried.size > 1) sources.promote(quicker ?? winner, this.subnet);
    this.#transport.noteAnswer(winner, this.subnet, this.awaited);
    if (next === undefined) return;
    this.#reset(winner);
    [this.awaited, this.#beganMs] = [next, performance.now()];
    this.#expect(limits.silenceMs(next));
    if (!this.#attempts.has(winner)) this.askAgain(winner);
  }

  /** Rules `hedge.first` and `hedge.failed`. A source has failed the request, so the first hedge need not wait for its timer. */
  protected hedgeNow(): void {
    if (this.isEnded || this.#isConnecting) return;
    if (this.#round < 1) this.#hedge();
    if (this.#attempts.size > 0 || this.isEnded || this.#isConnecting) return;
    if (this.#transport.isStalled(this.subnet)) return this.#expect(jittered(ROUND_MS.duringStall));
    this.#expect(Math.min(this.#stepAtMs - performance.now(), jittered(ROUND_MS.afterRejections)));
  }

  /** A request that has not been hedged yet gets the limit of another kind, counted from now. */
  protected allow(awaited: Awaited): void {
    if (this.#steps === 0 && !this.#isConnecting) this.#expect(this.#transport.limits.silenceMs(awaited));
  }

  protected report(source: Source, kind: Trouble["kind"], detail: string): void {
    this.lastTrouble = detail;
    this.hedging.onTrouble({ subnet: this.subnet, source: source.url, kind, detail });
  }

  get #transport(): Transport {
    return this.hedging.transport;
  }

  /** The round that the next step begins. It is below 1 while that step is part of the first hedge. */
  get #round(): number {
    return this.#steps + 2 - this.#transport.sources.width(this.subnet);
  }

  /** Rule `hedge.next`. While it has no connection, it waits for every dial at once. */
  #next(): Source | undefined {
    const isConnecting = this.#isConnecting;
    return this.#transport.next(this.subnet, {
      hasHad: (source) =>
        isConnecting
          ? this.#transport.isLinked(source)
          : this.#tried.has(source) && !this.#missed.has(source),
      waitedMs: this.waitedMs,
      connectedMs: isConnecting ? 0 : performance.now() - Math.max(this.#beganMs, this.#connectedMs),
      rejections: this.#rejections,
      earlyRead: (source) =>
        isConnecting && this.canGoEarly
          ? this.#early.set(source, this.message(source)).get(source)!.bytes
          : undefined,
    });
  }

  /** Rules `socket.pings` and `hedge.next`, for a request that is past its first hedge. */
  #lookFurther(): void {
    if (this.isEnded || this.#isConnecting || this.#round < 1) return;
    this.#transport.pingSilent(this.subnet);
    const next = this.#next();
    if (next) this.sendTo(next);
  }

  /** Rule `dials.two`. Without an open connection, the request waits for the first to open. */
  #sendToPrimary(): void {
    const [primary] = this.#transport.open(this.subnet);
    [this.#steps, this.#isConnecting] = [0, !primary];
    if (!primary) {
      this.#transport.wait(this);
      this.#next();
      return this.#expect(Math.min(this.#transport.dialInMs(this.subnet) || Infinity, LOOK_EVERY_MS));
    }
    this.#expect(this.#transport.limits.silenceMs(this.awaited));
    if (!this.#attempts.has(primary)) this.sendTo(primary);
    this.#transport.stopWaiting(this);
  }

  #onAnswer({ source, onProof }: Attempt & Message, answer: Answer): void {
    if ("lasting" in answer) {
      this.report(source, "rejected", answer.kind);
      this.#rejections.set(source, answer.kind);
      this.#transport.noteRejection(source, this.subnet, answer.kind);
      this.withdrawFrom(source);
      this.hedgeNow();
      this.onRejection(source, answer);
      return this.#lookFurther();
    }
    const verifying = onProof(answer)
      .catch((error) => {
        if (!(error instanceof Invalid)) return this.fail(error);
        if (!this.#attempts.has(source)) this.report(source, "lied", error.message);
        this.#transport.disconnect(source, error);
      })
      .finally(() => this.#verifying.delete(verifying));
    this.#verifying.add(verifying);
  }

  #onLoss(source: Source, error: Error | undefined, hadItsTurn: boolean): void {
    this.#attempts.delete(source);
    if (!hadItsTurn) this.#missed.add(source);
    if (error) this.report(source, error instanceof Invalid ? "lied" : "unreachable", error.message);
    const [primary] = this.#transport.open(this.subnet);
    if (!primary || !this.#tried.has(primary)) this.#sendToPrimary();
    else if (error) this.hedgeNow();
  }

  #onOverdue(): void {
    if (this.#isConnecting) {
      const [lateMs, waitedMs] = [this.#stepAtMs, this.#beganMs].map((ms) => performance.now() - ms);
      const allowanceMs = allowanceForOwnDelayMs(lateMs, waitedMs);
      return allowanceMs > 0 ? this.#expect(allowanceMs) : this.#sendToPrimary();
    }
    if (this.#timerAtMs < this.#stepAtMs) {
      this.#setTimer();
      return this.#lookFurther();
    }
    const { limits } = this.#transport;
    const quietInMs = limits.busyAtMs + limits.silenceMs(this.awaited) - performance.now();
    if (this.awaited === "page" && quietInMs > 0 && this.waitedMs < BUSY_MS_MAX)
      return this.#expect(quietInMs);
    if (this.#steps === 0) for (const source of this.waitingAt) this.report(source, "silent", "silence");
    if (this.#round >= 1) this.onRound(this.#round);
    if (!this.isEnded) this.#hedge();
  }

  /** Rules `hedge.first`, `hedge.rounds` and `hedge.failed`. Sends the request to at most one more source, and in later rounds again to one that it has tried. */
  #hedge(): void {
    const [transport, round] = [this.#transport, this.#round];
    const open = transport.open(this.subnet);
    if (open.length === 0) return this.#sendToPrimary();
    const isTrusted = [...this.#tried.keys()].some((source) => transport.isProven(source, this.awaited));
    const isFirst = this.#steps++ === 0;
    transport.wait(this);
    if (round >= 1) transport.pingSilent(this.subnet);
    const next = this.#next();
    if (next) this.sendTo(next);

    if (next && round < 0) {
      const connectMs = transport.isOpen(next) ? 0 : transport.limits.silenceMs("connect");
      return this.#expect(
        isTrusted && isFirst ? connectMs + transport.limits.silenceMs(this.awaited) : STAGGER_MS,
      );
    }
    // With nobody else to ask, the first hedge is over.
    this.#steps -= Math.min(0, round);
    this.#expect(jittered(Math.min(ROUND_MS.max, ROUND_MS.first * 2 ** Math.max(0, round))));
    if (round < 1) return;
    const rejecters = open.filter((source) => transport.isOpen(source) && !this.#attempts.has(source));
    const silent = open.filter((source) => transport.isOpen(source) && this.#attempts.has(source));
    // The same attempts are repeated, so that a slow answer to a first copy still counts.
    if (round >= REPEATED_FROM_ROUND)
      for (const source of silent) transport.send(this.#attempts.get(source)!);
    if (rejecters.length > 0) this.sendTo(rejecters[round % rejecters.length]);
  }

  /** The request's next step is due after `ms`. */
  #expect(ms: number): void {
    this.#stepAtMs = performance.now() + ms;
    this.#setTimer();
  }

  /** It fires once the proofs that have arrived by then are judged or have had their time. */
  #setTimer(): void {
    const looks = !this.#isConnecting && this.#round >= 1;
    this.#timerAtMs = Math.min(this.#stepAtMs, looks ? performance.now() + LOOK_EVERY_MS : Infinity);
    clearTimeout(this.#timer);
    const timer = setTimeout(
      async () => {
        let limit: ReturnType<typeof setTimeout> | undefined;
        await Promise.race([
          Promise.all(this.#verifying),
          new Promise((wake) => (limit = setTimeout(wake, VERIFYING_MS_MAX))),
        ]);
        clearTimeout(limit);
        if (this.#timer === timer) this.#onOverdue();
      },
      Math.ceil(this.#timerAtMs - performance.now()),
    );
    this.#timer = timer;
  }

  /** Forgets every source but `kept`. */
  #reset(kept?: Source): void {
    for (const source of this.waitingAt) if (source !== kept) this.withdrawFrom(source);
    for (const source of this.#tried.keys()) if (source !== kept) this.#tried.delete(source);
    for (const notes of [this.#early, this.#missed, this.#rejections]) notes.clear();
    [this.#steps, this.#isConnecting] = [0, false];
    this.#transport.stopWaiting(this);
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
