// Reads and subscriptions: which proofs are accepted. The numbered rules are those of docs/client-policy.md.

import { CursorExpired, Invalid, Unanswered } from "./errors.ts";
import type { Freshness } from "./freshness.ts";
import { HedgedRequest, SILENCE_MS, type HedgingContext, type Message } from "./hedging.ts";
import type { Memory } from "./memory.ts";
import type { Proof, Stamp, Verifier } from "./proof.ts";
import type { Source } from "./sources.ts";
import { encodeQuery, encodeSubscribe, encodeUnsubscribe } from "./wire.ts";
import type { KeyRange, Page } from "./witness.ts";

const RANGES_MAX = 8;
const BOUND_BYTES_MAX = 321;
/** An honest replica breaks off only after at least this much of what was asked for. */
const PAGE_BYTES_MIN = 16 * 1024;

/** A page for each range asked for, all of one height. */
export interface Read {
  stamp: Stamp;
  pages: Page[];
}

/** What the requests of one client need to judge a proof. */
export interface Context extends HedgingContext {
  verifier: Verifier;
  freshness: Freshness;
  memory: Memory;
}

/** A request for some ranges of one subnet's state. */
abstract class RangeRequest<T> extends HedgedRequest<T> {
  constructor(
    protected readonly context: Context,
    subnet: number,
    protected readonly ranges: KeyRange[],
    silenceMs: number,
  ) {
    super(context, subnet, silenceMs);
    if (ranges.length > RANGES_MAX) throw new RangeError(`a read has at most ${RANGES_MAX} ranges`);
    if (ranges.some(({ start, end }) => Math.max(start.length, end.length) > BOUND_BYTES_MAX))
      throw new RangeError(`a range's bound has at most ${BOUND_BYTES_MAX} bytes`);
  }

  unanswered(): Unanswered {
    return new Unanswered(this.subnet, this.lastTrouble);
  }

  protected async verify(proof: Proof): Promise<Read> {
    const { stamp, witness } = await this.context.verifier.verify(this.subnet, proof);
    const pages = this.ranges.map((range) => witness.range(range));
    const broken = pages.findIndex((page) => page.resume);
    const shown = pages.slice(0, broken + 1).flatMap((page) => page.entries);
    const shownBytes = shown.reduce((sum, { key, value }) => sum + key.length + value.length, 0);
    if (broken >= 0 && shownBytes < PAGE_BYTES_MIN)
      throw new Invalid("the answer leaves out what was asked for");
    return { stamp, pages };
  }
}

/** A verified answer, and the time on the monotonic clock against which its age is judged. */
interface Candidate {
  source: Source;
  read: Read;
  atMs: number;
}

/** A request for the present state. It accepts a proof that is fresh, or else the newest of several sources'. */
abstract class FreshRequest<T> extends RangeRequest<T> {
  /** Rule F4. The answers that were not fresh, one for each source. */
  readonly #candidates = new Map<Source, Candidate>();
  #lateTimer?: ReturnType<typeof setTimeout>;
  #isThirdLate = false;

  protected abstract accept(source: Source, read: Read): void;

  override start(): void {
    super.start();
    if (!this.context.freshness.canJudge(this.subnet)) this.#compare();
  }

  protected get seen(): number {
    return this.context.memory.seen(this.subnet);
  }

  /** Judges a proof that was asked for at `heightMin`. It has to be fresh as of `atMs`. */
  protected async judge(source: Source, proof: Proof, heightMin: number, atMs: number): Promise<void> {
    if (proof.claim.height < heightMin)
      throw new Invalid(`height ${proof.claim.height} is older than was asked for`);
    const arrivedMs = performance.now();
    const read = await this.verify(proof);
    // The request has ended, or another source has won it, in the meantime.
    if (!this.hasTried(source)) return;
    const { freshness } = this.context;
    freshness.observe(read.stamp);
    if (freshness.isFresh(read.stamp, atMs)) return this.#acceptUnlessOvertaken(source, read);

    if (freshness.canJudge(this.subnet)) this.report(source, "stale", `height ${read.stamp.height} is old`);
    this.#candidates.set(source, { source, read, atMs: arrivedMs });
    this.#compare();
    this.#acceptNewestIfEnough();
  }

  #compare(): void {
    if (this.isComparing) return;
    this.isComparing = true;
    this.hedgeNow();
    const lateMs = SILENCE_MS.connect + SILENCE_MS.read + this.context.transport.distanceMs;
    this.#lateTimer = setTimeout(() => {
      this.#isThirdLate = true;
      if (!this.isEnded) this.#acceptNewestIfEnough();
    }, lateMs);
  }

  #acceptNewestIfEnough(): void {
    const { freshness, transport } = this.context;
    if (!transport.sources.includeHonest(this.subnet, this.#candidates.keys(), this.#isThirdLate)) return;
    const [newest] = [...this.#candidates.values()].sort((a, b) => b.read.stamp.height - a.read.stamp.height);
    freshness.adopt(newest.read.stamp, newest.atMs);
    this.#acceptUnlessOvertaken(newest.source, newest.read);
  }

  /** Rule F1. */
  #acceptUnlessOvertaken(source: Source, read: Read): void {
    clearTimeout(this.#lateTimer);
    this.#candidates.clear();
    this.isComparing = this.#isThirdLate = false;
    if (read.stamp.height < this.seen) return this.sendTo(source);
    this.context.memory.see(this.subnet, read.stamp.height);
    this.accept(source, read);
  }
}

/** One read of the newest state. With `Retained`, its source keeps the height for further pages. */
export class Query extends FreshRequest<Read> {
  readonly #madeMs = performance.now();

  constructor(
    context: Context,
    subnet: number,
    ranges: KeyRange[],
    private readonly at: "Newest" | "Retained",
  ) {
    super(context, subnet, ranges, at === "Newest" ? SILENCE_MS.read : SILENCE_MS.page);
  }

  protected message(source: Source): Message {
    const [tag, heightMin] = [this.context.transport.newTag(), this.seen];
    let isAnswered = false;
    return {
      key: tag,
      bytes: encodeQuery(tag, this.subnet, this.at, heightMin, this.ranges),
      onProof: async (proof) => {
        if (isAnswered) return;
        isAnswered = true;
        await this.judge(source, proof, heightMin, this.#madeMs);
      },
    };
  }

  protected accept(source: Source, read: Read): void {
    this.prefer(source);
    this.finish(read);
  }
}

/** A further page, at the height of a first page that was accepted. It fails with `CursorExpired`. */
export class PageQuery extends RangeRequest<Read> {
  constructor(
    context: Context,
    subnet: number,
    ranges: KeyRange[],
    private readonly height: number,
  ) {
    super(context, subnet, ranges, SILENCE_MS.page);
  }

  protected message(source: Source): Message {
    const tag = this.context.transport.newTag();
    return {
      key: tag,
      bytes: encodeQuery(tag, this.subnet, "Exactly", this.height, this.ranges),
      onProof: async (proof) => {
        if (proof.claim.height !== this.height) throw new Invalid("the page is of another height");
        const read = await this.verify(proof);
        if (this.isEnded) return;
        this.prefer(source);
        this.finish(read);
      },
    };
  }

  protected override onRejection(): void {
    if (!this.isWaitingAnywhere) this.onRoundLost();
  }

  /** The next try begins at another source, in case this one serves first pages and no others. */
  protected override onRoundLost(): void {
    const { sources } = this.context.transport;
    sources.demote(sources.primary(this.subnet));
    this.fail(new CursorExpired(this.height));
  }
}

/** Passes on each update that is accepted. It ends only by failing. */
export class Subscription extends FreshRequest<never> {
  constructor(
    context: Context,
    subnet: number,
    ranges: KeyRange[],
    private readonly intervalMs: number,
    private readonly onUpdate: (read: Read) => void,
  ) {
    super(context, subnet, ranges, SILENCE_MS.read);
  }

  protected message(source: Source): Message {
    const [tag, heightMin] = [this.context.transport.newTag(), this.seen];
    // One update is verified at a time and only the newest waits, so that a slow device builds up no backlog.
    let [newest, verified]: [Proof | undefined, Promise<void>] = [undefined, Promise.resolve()];
    return {
      key: tag,
      bytes: encodeSubscribe(tag, this.subnet, heightMin, this.intervalMs, this.ranges),
      cancellation: encodeUnsubscribe(tag),
      onProof: (proof) => {
        const arrivedMs = performance.now();
        newest = proof;
        return (verified = verified.then(async () => {
          if (proof === newest && this.hasTried(source))
            await this.judge(source, proof, heightMin, arrivedMs);
        }));
      },
    };
  }

  protected accept(source: Source, read: Read): void {
    this.prefer(source, SILENCE_MS.update);
    // Rule C4.
    if (source !== this.context.transport.sources.primary(this.subnet)) this.start();
    this.onUpdate(read);
  }
}
