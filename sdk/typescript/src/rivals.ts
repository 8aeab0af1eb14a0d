// Whatever takes several pages of one height, which only the source of its first page can finish: a long read, or a query's rows.
//
// **`paging.rival`.** A source can send each page of a long read just in time, and refuse the last. So after
// 2 s a *rival* read starts at another source, if `dials.budget` allows. If in 2 s it reads over twice as
// much as the first, both go on. Otherwise it is dropped, and the next rival waits 2 s longer.

import { jittered } from "./dials.ts";
import { CursorExpired, Unanswered } from "./errors.ts";
import { run } from "./hedging.ts";
import { bytesOf, PageQuery, Query, type Context, type Read } from "./reads.ts";
import type { Source } from "./sources.ts";
import type { Waiter } from "./transport.ts";
import type { Selection } from "./wire.ts";

/** How long a read runs alone, and then how long each rival has to show that its source is faster. */
const TRIAL_MS = 2000;
const RESTART_MS = 200;

/** The way to the pages of one try. */
export interface Pages {
  /** Whether an earlier try is still under way. */
  isRival(): boolean;
  /** At a height that the source then keeps. The user has not seen that height. */
  first(ranges: Selection[]): Promise<Read>;
  later(ranges: Selection[], height: number): Promise<Read>;
}

/** One try at all the pages. */
interface Attempt {
  source?: Source;
  /** The bytes that it has read since the last trial began. */
  gained: number;
  stop: AbortController;
}

/**
 * A liar can send each page just in time and refuse the last. So a rival read runs beside a long one, at each source in turn.
 * It is kept if it is over twice as fast. Otherwise the link may be what is slow, so the next rival waits longer.
 */
export class Rivals<T> {
  readonly #attempts = new Set<Attempt>();
  /** The sources that have had their turn. */
  readonly #tried = new Set<Source>();
  #timer?: ReturnType<typeof setTimeout>;
  #pauseMs = 0;
  #lastPageMs = performance.now();
  #resolve!: (read: T) => void;
  #reject!: (error: unknown) => void;

  constructor(
    private readonly context: Context,
    private readonly subnet: number,
    /** One try. If it fails with `CursorExpired`, another begins. */
    private readonly read: (pages: Pages) => Promise<T>,
  ) {}

  /** Fails with `Unanswered` when the signal fires, or when no page has come for `silenceMs`. */
  async run(signal: AbortSignal, silenceMs?: number): Promise<T> {
    const { transport } = this.context;
    const result = new Promise<T>((resolve, reject) => ([this.#resolve, this.#reject] = [resolve, reject]));
    const giveUp = () => this.#reject(new Unanswered(this.subnet, "no source sent all the pages"));
    // This keeps the attempts' connections open between their pages.
    const waiter: Waiter = { onChange() {}, onRecovery() {} };
    const watchdog = setInterval(() => {
      if (performance.now() - this.#lastPageMs >= (silenceMs ?? Infinity)) giveUp();
    }, TRIAL_MS);
    transport.wait(waiter);
    signal.addEventListener("abort", giveUp);
    try {
      if (signal.aborted) giveUp();
      else this.#start();
      this.#after(TRIAL_MS, () => this.#beginTrial());
      return await result;
    } finally {
      signal.removeEventListener("abort", giveUp);
      clearInterval(watchdog);
      clearTimeout(this.#timer);
      for (const attempt of this.#attempts) this.#stop(attempt);
      transport.stopWaiting(waiter);
    }
  }

  #beginTrial(): void {
    const older = [...this.#attempts];
    for (const attempt of older) attempt.gained = 0;
    const source = this.#nextSource();
    const rival = source || older.length === 0 ? this.#start(source) : undefined;
    this.#after(TRIAL_MS, () => {
      const isNoFaster = (other: Attempt) => this.#attempts.has(other) && rival!.gained <= 2 * other.gained;
      if (rival && this.#attempts.has(rival) && older.some(isNoFaster)) {
        this.#stop(rival);
        this.#pauseMs += TRIAL_MS;
      }
      this.#after(this.#pauseMs, () => this.#beginTrial());
    });
  }

  /** One that has not had its turn, if it has a connection or may be dialled. Failing that, the turns begin again. */
  #nextSource(): Source | undefined {
    const [{ transport }, subnet] = [this.context, this.subnet];
    const next = () => {
      for (const { source } of this.#attempts) if (source) this.#tried.add(source);
      return transport.next(subnet, { hasHad: (source) => this.#tried.has(source) });
    };
    return next() ?? (this.#tried.clear(), next());
  }

  #start(source?: Source): Attempt {
    const attempt: Attempt = { source, gained: 0, stop: new AbortController() };
    if (source) this.#tried.add(source);
    this.#attempts.add(attempt);
    this.#read(attempt).then(this.#resolve, (error) => {
      if (!this.#attempts.has(attempt)) return;
      this.#stop(attempt);
      if (!(error instanceof CursorExpired)) return this.#reject(error);
      if (this.#attempts.size === 0) this.#after(jittered(RESTART_MS), () => this.#beginTrial());
    });
    return attempt;
  }

  async #read(attempt: Attempt): Promise<T> {
    const { context, subnet } = this;
    const page = async (query: Query | PageQuery) => {
      // A signal of its own, since Node.js takes more than ten listeners on one for a leak.
      const read = await run(query, AbortSignal.any([attempt.stop.signal]), () => query.unanswered());
      [attempt.source, this.#lastPageMs] = [query.winner, performance.now()];
      attempt.gained += bytesOf(read.pages);
      this.#tried.add(query.winner!);
      return read;
    };
    const result = await this.read({
      isRival: () => [...this.#attempts][0] !== attempt,
      first(ranges) {
        const first = new Query(context, subnet, ranges, "Retained");
        [first.first, first.isOneTry] = [attempt.source, true];
        return page(first);
      },
      later: (ranges, height) => page(new PageQuery(context, subnet, ranges, height, attempt.source)),
    });
    // A rival that has won takes the primary's place, so that the next read does not wait for the same source again.
    if (this.#tried.size > 1) context.transport.sources.promote(attempt.source!, subnet);
    return result;
  }

  #stop(attempt: Attempt): void {
    this.#attempts.delete(attempt);
    attempt.stop.abort();
  }

  #after(ms: number, step: () => void): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(step, ms);
  }
}
