// **`reads.never-overtaken`.** A long read is never given below a height that its user has seen.
//
// `fresh.floor` is checked again when the last page of a long read has come, and an overtaken read is never
// given to the application. The read's own tries do not count as seen. A cursor's later pages are older by
// design.
//
// 1. If the user has seen a newer height, or the read's own is no longer fresh, the client reads the cell's row,
//    for up to 5 s. If `paging.carry-on` shows the store to be unchanged, the entries are given with the new
//    height. Otherwise a read that is only old is marked as stale.
// 2. An overtaken read is made again until its wait ends, and then fails.
// 3. So that a busy user cannot starve it, a read whose try took under 4 s gets *priority* once, for up to
//    4 s. The user's new calls and reads to that subnet wait meanwhile, and its subscriptions there give no
//    update.

import { Unanswered } from "./errors.ts";
import { run } from "./hedging.ts";
import { LongRead } from "./long-read.ts";
import type { CellId } from "./network.ts";
import { areInStore, ifSameStore, PagedRead, withAncestry, type CellRead } from "./paging.ts";
import { PRIORITY_MS_MAX } from "./read-priority.ts";
import { Query, type Context } from "./reads.ts";
import type { Selection } from "./wire.ts";

/** How long a read that has all its pages tries to show that they still hold at a newer height. */
const CATCHING_UP_MS_MAX = 5000;
const OVERTAKEN =
  "the cell changed while its pages came, and this client saw a newer height meanwhile; read less, or use a cursor";

/** Reads all the pages, as often as it takes to have them at a height that the user has not passed. */
export class CurrentRead {
  constructor(
    private readonly context: Context,
    private readonly cell: CellId,
    private readonly ranges: Selection[],
    /** Whether the height that is given must be one that its source keeps. */
    private readonly at: "Newest" | "Retained",
  ) {}

  /** Fails as `LongRead.run` does. */
  async run(signal: AbortSignal, silenceMs?: number): Promise<CellRead> {
    const { context, cell, ranges } = this;
    let endPriority: (() => void) | undefined;
    let wasOvertaken = false;
    try {
      for (;;) {
        const beganMs = performance.now();
        let read = await new LongRead(context, cell, ranges).run(signal, silenceMs);
        const tookMs = performance.now() - beganMs;
        if (this.#isOvertaken(read) || this.#hasAged(read)) read = await this.catchUp(read, signal);
        if (!this.#isOvertaken(read)) {
          context.memory.see(cell.subnet, read.stamp.height);
          return { ...read, isStale: read.isStale || this.#hasAged(read) };
        }
        wasOvertaken = true;
        if (tookMs < PRIORITY_MS_MAX) endPriority ??= context.priority.claim(cell.subnet);
      }
    } catch (error) {
      throw wasOvertaken && error instanceof Unanswered ? new Unanswered(cell.subnet, OVERTAKEN) : error;
    } finally {
      endPriority?.();
    }
  }

  /** As `run`, but it first tries to show that an earlier read of the same ranges still holds. */
  async renew(earlier: CellRead, signal: AbortSignal): Promise<CellRead> {
    const read = await this.catchUp(earlier, signal);
    if (read === earlier || this.#isOvertaken(read)) return this.run(signal);
    this.context.memory.see(this.cell.subnet, read.stamp.height);
    return read;
  }

  #isOvertaken({ stamp }: CellRead): boolean {
    return stamp.height < this.context.memory.seen(this.cell.subnet);
  }

  #hasAged({ stamp, isStale }: CellRead): boolean {
    return !isStale && !this.context.freshness.isStillFresh(stamp);
  }

  /** The same entries at the newest height, if the cell's row shows that its store has not changed. Otherwise `read` itself. */
  async catchUp(read: CellRead, signal: AbortSignal): Promise<CellRead> {
    const { context, cell, ranges } = this;
    const { provenance } = read;
    if (!provenance || !areInStore(cell, ranges)) return read;
    const earlier = { ...read, provenance };
    const soon = new AbortController();
    const giveUp = (): void => soon.abort();
    const timer = setTimeout(giveUp, CATCHING_UP_MS_MAX);
    signal.addEventListener("abort", giveUp);
    try {
      do {
        const query = new Query(context, cell.subnet, withAncestry(earlier, cell, []), this.at);
        query.isOneTry = true;
        const row = await run(query, soon.signal, () => query.unanswered());
        const same = ifSameStore(earlier, row);
        if (!same) break;
        read = { ...new PagedRead(cell, [], same).result, ranges: read.ranges, provenance };
      } while (this.#isOvertaken(read));
    } catch (error) {
      if (!(error instanceof Unanswered)) throw error;
    } finally {
      clearTimeout(timer);
      signal.removeEventListener("abort", giveUp);
    }
    return read;
  }
}
