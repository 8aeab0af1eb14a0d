// Reads and subscriptions: which proofs are accepted. See docs/design/client-policy.md.
//
// **`fresh.floor`.** A read or an update is never accepted below the newest height that this user has seen of
// that subnet, in any proof, even that of an `Accepted`. If a newer height overtook it on the way, the read
// or subscription is sent to the same source again. An update is compared once more just before it is given.
//
// A client that shares its store keeps that height in memory too. The TypeScript client shows neither a read
// nor an update until its store has taken the height.
//
// **`fresh.stale`.** A proof that is not fresh makes the client hedge. If every source that it can ask has
// answered, or the first round has begun, and nothing is fresh, it returns the newest answer *marked as
// stale*. The application must not show that as the present state. A subscription goes on looking for a fresh
// source.
//
// **`fresh.silence`.** Silence proves nothing. After 5 s without a whole update, a subscription's last state
// is given again, marked as stale.

import { CursorExpired, Invalid, Unanswered } from "./errors.ts";
import type { Freshness } from "./freshness.ts";
import { HedgedRequest, type HedgingContext, type Message } from "./hedging.ts";
import type { Awaited } from "./limits.ts";
import type { Keepers } from "./keepers.ts";
import type { Memory } from "./memory.ts";
import type { Proof, Stamp, Verifier } from "./proof.ts";
import type { ReadPriority } from "./read-priority.ts";
import type { Source } from "./sources.ts";
import type { TimeRequests } from "./time-requests.ts";
import {
  encodeQuery,
  encodeSubscribe,
  encodeUnsubscribe,
  type Asked,
  type Rejection,
  type Selection,
} from "./wire.ts";
import type { Page } from "./witness.ts";

export const RANGES_MAX = 8;
const BOUND_BYTES_MAX = 321;
/** An honest replica breaks off only after at least this much of what was asked for. */
const PAGE_BYTES_MIN = 16 * 1024;
/** Few sources have the height of a later page, so it is not worth many rounds. */
const PAGE_ROUNDS_MAX = 1;
/** Rule `fresh.ask-again`. A time request that has had no answer for so long holds up no stale read. */
const SECOND_OPINION_MS_MAX = 2000;

/** What a read needs of rules `fresh.asked` and `fresh.kept-call` before it is given. The time includes the floor. */
export type Needs = "time" | "floor" | "nothing";

/** A page for each range asked for, all of one height. */
export interface Read {
  stamp: Stamp;
  /**
   * If so, no source had a proof that is known to be recent: the subnet may have stalled, or the sources may be lying.
   * It is the newest state that they showed. It was true at its stamp, and must not be shown as the present state.
   */
  isStale: boolean;
  pages: Page[];
}

/** What the requests of one client need to judge a proof. */
export interface Context extends HedgingContext {
  verifier: Verifier;
  freshness: Freshness;
  memory: Memory;
  keepers: Keepers;
  priority: ReadPriority;
  timeRequests(subnet: number): TimeRequests;
}

/** A request for some ranges of one subnet's state. */
abstract class RangeRequest<T> extends HedgedRequest<T> {
  constructor(
    protected readonly context: Context,
    subnet: number,
    protected readonly ranges: Selection[],
    awaited: Awaited,
  ) {
    super(context, subnet, awaited);
    if (ranges.length > RANGES_MAX) throw new RangeError(`a read has at most ${RANGES_MAX} ranges`);
    if (ranges.some(({ start, end }) => Math.max(start.length, end.length) > BOUND_BYTES_MAX))
      throw new RangeError(`a range's bound has at most ${BOUND_BYTES_MAX} bytes`);
  }

  unanswered(): Unanswered {
    return new Unanswered(this.subnet, this.lastTrouble);
  }

  /** Rule `limits.bytes`. The ranges, with the size of page that suits the link just now. */
  protected ask(): Asked[] {
    const bytes = this.context.transport.limits.pageBytes;
    return this.ranges.map((range) => ({ ...range, bytes }));
  }

  /** `waitMs` is how long the source took, if that is known. */
  protected async verify(proof: Proof, asked: Asked[], waitMs?: number): Promise<Read> {
    const { stamp, witness } = await this.context.verifier.verify(this.subnet, proof, () => !this.isEnded);
    const pages = asked.map((range) => witness.range(range));
    const short = pages.findIndex(({ entries, resume }, i) => {
      const { limit = Infinity, bytes = Infinity } = asked[i];
      return resume && entries.length < limit && bytesOf([pages[i]]) < bytes;
    });
    if (short >= 0 && bytesOf(pages.slice(0, short + 1)) < PAGE_BYTES_MIN)
      throw new Invalid("the answer leaves out what was asked for");
    if (waitMs !== undefined) this.context.transport.limits.notePage(bytesOf(pages), waitMs);
    return { stamp, isStale: false, pages };
  }
}

export function bytesOf(pages: Page[]): number {
  return pages
    .flatMap((page) => page.entries)
    .reduce((sum, { key, value }) => sum + key.length + value.length, 0);
}

/** A verified answer, and the time on the monotonic clock against which its age is judged. */
interface Candidate {
  source: Source;
  read: Read;
  atMs: number;
}

/** A request for the present state. It accepts a proof that is fresh, or else gives the newest that it found as stale. */
abstract class FreshRequest<T> extends RangeRequest<T> {
  /** Rule `fresh.stale`. The answers that were not fresh, one for each source. */
  readonly #candidates = new Map<Source, Candidate>();
  /** Whether the first hedge has had its time. */
  #isLate = false;
  needs: Needs = "time";
  /** If it has one, no height that the user sees later overtakes it. */
  fixedFloor?: number;
  /** Whether it has a time limit, until which it waits for a first estimate. */
  protected abstract readonly hasLimit: boolean;
  readonly #times = this.context.timeRequests(this.subnet);
  readonly #onTime = (): void => this.#concludeIfDone();

  protected abstract accept(source: Source, read: Read): void;

  /** Whether the user is given this answer, and so has seen its height. */
  protected abstract isShown(read: Read): boolean;

  protected get seen(): number {
    return this.fixedFloor ?? this.context.memory.seen(this.subnet);
  }

  protected override get waitedMs(): number {
    return Math.max(super.waitedMs, this.context.freshness.doubtedMs(this.subnet));
  }

  override fail(error: unknown): void {
    // Rule `fresh.asked`. The wait has ended before the time came.
    if (error instanceof Unanswered && this.hasLimit && this.#times.isNeeded) this.#concludeIfDone(true);
    super.fail(error);
  }

  protected override sendTo(source: Source): void {
    super.sendTo(source);
    if (this.isEnded) return;
    if (this.#lacksTime) this.#askForTime(source);
  }

  get #lacksFloor(): boolean {
    return this.needs !== "nothing" && this.#times.isFloorUnknown;
  }

  get #lacksTime(): boolean {
    return this.#lacksFloor || (this.needs === "time" && this.#times.isNeeded);
  }

  #askForTime(source: Source): void {
    const { listeners } = this.#times;
    const stopListening = (): void => void listeners.delete(this.#onTime);
    if (!listeners.has(this.#onTime)) void this.result.then(stopListening, stopListening);
    listeners.add(this.#onTime);
    this.#times.askAt(source);
  }

  protected override onRound(): void {
    this.#isLate = true;
    if (this.#lacksTime) for (const source of this.waitingAt) this.#askForTime(source);
    this.#concludeIfDone();
  }

  protected override onRejection(): void {
    this.#concludeIfDone();
  }

  /** Judges a verified proof that was asked for at `heightMin`. It has to be fresh as of `atMs`. */
  protected judge({ source, read, atMs }: Candidate, heightMin: number, arrivedMs: number): void {
    const { freshness, transport } = this.context;
    const { stamp } = read;
    if (stamp.height < heightMin) throw new Invalid(`height ${stamp.height} is older than was asked for`);
    // The request has ended, or another source has won it, in the meantime.
    if (!this.hasTried(source)) return;
    freshness.observe(stamp);
    if (freshness.isDue(this.subnet)) this.#times.askAt(source);
    const isFresh = freshness.isFresh(stamp, atMs);
    if (isFresh && !this.#lacksFloor) return this.#acceptUnlessOvertaken(source, read);

    const [isOld, isNews] = [!isFresh && freshness.canJudge(this.subnet), !this.#candidates.has(source)];
    if (isOld) {
      freshness.noteOld(this.subnet, arrivedMs);
      this.report(source, "stale", `height ${stamp.height} is old`);
      transport.distrust(source);
      transport.noteStall(source, this.subnet);
    }
    // Rule `fresh.ask-again`. The estimate may be what is wrong.
    if (isOld || this.#lacksTime) this.#askForTime(source);
    this.#candidates.set(source, { source, read, atMs });
    if (isNews && (isOld || !this.#lacksTime)) this.hedgeNow();
    else if (isNews) this.allow("call");
    this.#concludeIfDone();
  }

  /** Rules `fresh.stale` and `fresh.asked`. */
  #concludeIfDone(isCutShort = false): void {
    const [newest] = [...this.#candidates.values()].sort((a, b) => b.read.stamp.height - a.read.stamp.height);
    if (!newest || this.isEnded || this.#lacksFloor) return;
    const { source, read, atMs } = newest;
    const isStale = !this.context.freshness.isFresh(read.stamp, atMs);
    const isOvertaken = read.stamp.height < this.seen;
    if (!isStale || isCutShort || isOvertaken || this.#isOver)
      this.#acceptUnlessOvertaken(source, { ...read, isStale });
  }

  /** Whether nothing is left to wait for that could bring a fresh proof soon, or show one to be fresh. */
  get #isOver(): boolean {
    if (this.#lacksTime) return this.#isLate && !this.hasLimit;
    const isAsking = this.needs === "time" && (this.#times.waitedMs ?? Infinity) < SECOND_OPINION_MS_MAX;
    return this.#isLate || (!isAsking && this.waitingAt.every((asked) => this.#candidates.has(asked)));
  }

  /** Rule `fresh.floor`. */
  #acceptUnlessOvertaken(source: Source, read: Read): void {
    const isOvertaken = read.stamp.height < this.seen;
    if (isOvertaken || !read.isStale) this.#candidates.clear();
    if (isOvertaken) return this.askAgain(source);
    if (!read.isStale) {
      this.#isLate = false;
      this.context.freshness.noteFresh(this.subnet);
    }
    if (this.isShown(read)) this.context.memory.see(this.subnet, read.stamp.height);
    this.accept(source, read);
  }
}

/** One read of the newest state. With `Retained`, its source keeps the height for further pages. */
export class Query extends FreshRequest<Read> {
  /** Whether it is part of one try at a long read, which may be given up for another. */
  isOneTry = false;
  protected override readonly canGoEarly = true;
  protected readonly hasLimit = true;
  readonly #madeMs = performance.now();

  constructor(
    context: Context,
    subnet: number,
    ranges: Selection[],
    private readonly at: "Newest" | "Retained" | "AnyAge",
  ) {
    super(context, subnet, ranges, at === "Retained" ? "page" : "read");
    if (at === "AnyAge") this.needs = "nothing";
  }

  protected message(source: Source): Message {
    const [tag, heightMin, asked] = [this.context.transport.newTag(), this.seen, this.ask()];
    let isAnswered = false;
    return {
      key: tag,
      bytes: encodeQuery(tag, this.subnet, this.at, heightMin, asked),
      onProof: async (proof) => {
        if (isAnswered) return;
        isAnswered = true;
        const arrivedMs = performance.now();
        const read = await this.verify(proof, asked, this.waitMsAt(source));
        this.judge({ source, read, atMs: this.#madeMs }, heightMin, arrivedMs);
      },
    };
  }

  protected isShown(): boolean {
    return !this.isOneTry;
  }

  protected accept(source: Source, read: Read): void {
    if (!read.isStale) this.prefer(source);
    this.winner = source;
    if (this.at === "Retained") this.context.keepers.note(read.stamp, source);
    this.finish({ ...read, isStale: read.isStale || !this.context.freshness.isStillFresh(read.stamp) });
  }
}

/** A further page, at the height of a first page that was accepted. It fails with `CursorExpired`. */
export class PageQuery extends RangeRequest<Read> {
  constructor(
    context: Context,
    subnet: number,
    ranges: Selection[],
    private readonly height: number,
    /** The source that gave the page before, if that is known. */
    private readonly keeper?: Source,
  ) {
    super(context, subnet, ranges, "page");
    this.first = keeper;
  }

  protected message(source: Source): Message {
    const [tag, asked] = [this.context.transport.newTag(), this.ask()];
    let isAnswered = false;
    return {
      key: tag,
      bytes: encodeQuery(tag, this.subnet, "Exactly", this.height, asked),
      onProof: async (proof) => {
        if (isAnswered) return;
        isAnswered = true;
        if (proof.claim.height !== this.height) throw new Invalid("the page is of another height");
        const read = await this.verify(proof, asked, this.waitMsAt(source));
        if (this.isEnded) return;
        if (this.context.keepers.isOfAnotherChain(read.stamp)) return this.#giveUp();
        this.prefer(source);
        this.context.keepers.note(read.stamp, source);
        this.finish({ ...read, isStale: !this.context.freshness.isFresh(read.stamp, performance.now()) });
      },
    };
  }

  protected override onRejection(_: Source, { kind }: Rejection): void {
    if (this.waitingAt.length === 0 && kind !== "Overloaded") this.#giveUp();
  }

  protected override onRound(round: number): void {
    if (round > PAGE_ROUNDS_MAX) this.#giveUp();
  }

  /** The next try begins at another source, in case this one serves first pages and no others. */
  #giveUp(): void {
    const { transport } = this.context;
    const failed = this.keeper ?? transport.open(this.subnet).at(0);
    if (failed) transport.sources.demote(failed);
    this.fail(new CursorExpired(this.height));
  }
}

/** Passes on each update that is accepted. It ends only by failing. */
export class Subscription extends FreshRequest<never> {
  protected readonly hasLimit = false;
  #pageBytes = 0;

  constructor(
    context: Context,
    subnet: number,
    ranges: Selection[],
    private readonly intervalMs: number,
    private readonly onUpdate: (read: Read) => void,
  ) {
    super(context, subnet, ranges, "read");
  }

  protected message(source: Source): Message {
    const [tag, heightMin, asked] = [this.context.transport.newTag(), this.seen, this.ask()];
    this.#pageBytes = this.context.transport.limits.pageBytes;
    // One update is verified at a time and only the newest waits, so that a slow device builds up no backlog.
    let [newest, verified]: [Proof | undefined, Promise<void>] = [undefined, Promise.resolve()];
    return {
      key: tag,
      bytes: encodeSubscribe(tag, this.subnet, heightMin, this.intervalMs, asked),
      cancellation: encodeUnsubscribe(tag),
      onProof: (proof) => {
        const [atMs, waitMs] = [performance.now(), newest ? undefined : this.waitMsAt(source)];
        newest = proof;
        return (verified = verified.then(async () => {
          const longRead = this.context.priority.wait(this.subnet);
          if (longRead && proof === newest) await longRead;
          if (proof !== newest || !this.hasTried(source)) return;
          this.judge({ source, read: await this.verify(proof, asked, waitMs), atMs }, heightMin, atMs);
        }));
      },
    };
  }

  /** An update that breaks off only says that the pages must be read again. */
  protected isShown({ pages }: Read): boolean {
    return pages.every(
      ({ entries, resume }, i) => !resume || entries.length >= (this.ranges[i].limit ?? Infinity),
    );
  }

  /** After a stale update the subscription stays overdue, and so goes on looking for a better source. */
  protected accept(source: Source, read: Read): void {
    const { transport } = this.context;
    if (!read.isStale) {
      this.prefer(source, "update");
      const couldBeWhole =
        transport.limits.pageBytes > this.#pageBytes && read.pages.some((page) => page.resume);
      if (couldBeWhole || source !== transport.open(this.subnet)[0]) this.start("read");
    }
    this.onUpdate(read);
  }
}
