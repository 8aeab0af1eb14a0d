// Fetching ranges of one cell, all at one height.

import type { Client, WaitOptions } from "../client.ts";
import { CursorExpired } from "../errors.ts";
import { keys } from "../keys.ts";
import type { CellId } from "../network.ts";
import { PagedRead, withRow, type CellRead } from "../paging.ts";
import { areOfOtherChains } from "../proof.ts";
import { RANGES_MAX, type Read } from "../reads.ts";
import type { Pages } from "../rivals.ts";
import type { Selection } from "../wire.ts";
import type { Entry, Page } from "../witness.ts";
import { justAfter, ROW_BYTES_MAX, Rows, type Wanted } from "./rows.ts";
import { Turns } from "./turns.ts";
import { walk, type Fetch } from "./walk.ts";

/** No more is fetched on a guess. It leaves room beside all that a query may need. */
const HELD_BYTES_MAX = ROW_BYTES_MAX + 16 * 2 ** 20;
/** While all of a client's queries hold more, only a few may grow beyond a small size. crates/query/src/room.rs says why. */
const [SHARED_BYTES_MAX, GROWING_MAX] = [128 * 2 ** 20, 4];
const SMALL_BYTES_MAX = 2 * 2 ** 20;
/** One range of a request is left for the cell's row. */
const REQUEST_RANGES_MAX = RANGES_MAX - 1;
export const REQUESTS_AT_ONCE = 8;
/** More rows than this seldom fit in one page. */
const PAGE_ROWS_MAX = 2000;
const STORE_PREFIX_BYTES = 8;

/** The rows of one cell that have been proven at one height. */
export class Snapshot {
  constructor(
    readonly cell: CellId,
    public read: CellRead,
    readonly rows = new Rows(),
  ) {}

  /** From the answers to `withRow` of these ranges. Returns it with what is left of those that have too few rows. */
  static of(cell: CellId, asked: Wanted[], reads: Read[]): [Snapshot, Wanted[]] {
    const snapshot = new Snapshot(cell, new PagedRead(cell, [], reads[0]).result);
    return [snapshot, snapshot.add(asked, snapshot.pagesOf(reads).slice(1))];
  }

  /** As `of`, at the newest height. Requests that are sent together mostly get one. If they do not, it fails with `CursorExpired`. */
  static async newest(
    client: Client,
    cell: CellId,
    wanted: Wanted[],
    { signal }: WaitOptions,
  ): Promise<[Snapshot, Wanted[]]> {
    const requests = inRequests(withRow(cell, selectionsOf(cell, wanted)));
    const reads = await Promise.all(requests.map((ranges) => client.read(cell.subnet, ranges, { signal })));
    return Snapshot.of(cell, wanted, reads);
  }

  /** Whether it was fresh when it came, and is no longer. */
  hasAged(client: Client): boolean {
    return !this.read.isStale && !client.isFresh(this.read.stamp);
  }

  /** Returns what is left of the ranges that have too few rows. */
  add(asked: Wanted[], pages: Page[]): Wanted[] {
    return asked.flatMap((wanted, i) => {
      const rows = rowsOf(pages[i]);
      this.rows.add(wanted, rows, !pages[i].resume);
      if (!pages[i].resume || rows.length >= wanted.least) return [];
      const last = rows.at(-1)?.key;
      const bound = last && (wanted.reverse ? { end: last } : { start: justAfter(last) });
      return [{ ...wanted, ...bound, limit: wanted.limit - rows.length, least: wanted.least - rows.length }];
    });
  }

  pagesOf(reads: Read[]): Page[] {
    const own = this.read.stamp;
    if (reads.some(({ stamp }) => areOfOtherChains(own, stamp))) throw new CursorExpired(own.height);
    return reads.flatMap(({ pages }) => pages);
  }
}

/** What all of a client's queries hold. */
export class Room {
  bytes = 0;
  readonly growing = new Turns(GROWING_MAX);
}

/** Fetches more rows for a snapshot whose height a source keeps. It must be closed. */
export class Fetcher {
  #endTurn?: () => void;
  #bytes = 0;

  constructor(
    private readonly pages: Pages,
    private readonly room: Room,
  ) {}

  async take(cell: CellId, wanted: Wanted[]): Promise<Snapshot> {
    const first = wanted.slice(0, REQUEST_RANGES_MAX);
    const read = await this.pages.first(withRow(cell, selectionsOf(cell, first)));
    const [snapshot, unread] = Snapshot.of(cell, first, [read]);
    await this.extend(snapshot, [...unread, ...wanted.slice(first.length)]);
    return snapshot;
  }

  /** The first range is the one that a run has surely needed. So it gets a page even if the others have taken all the room. */
  async extend(snapshot: Snapshot, wanted: Wanted[]): Promise<void> {
    const fetch = async (asked: Wanted[]) => snapshot.add(asked, await this.#pagesOf(snapshot, asked));
    const isLong = ({ least }: Wanted) => least > PAGE_ROWS_MAX;
    for (
      const short = wanted.filter((it) => !isLong(it));
      short.length > 0 && (await this.#hasRoom(snapshot));
    )
      short.push(...(await fetch(short.splice(0, REQUESTS_AT_ONCE * RANGES_MAX))));
    for (const long of wanted.filter(isLong)) await this.#walk(snapshot, long);
    if (!(await this.#hasRoom(snapshot))) await fetch(wanted.slice(0, 1));
  }

  close(): void {
    this.room.bytes -= this.#bytes;
    this.#endTurn?.();
  }

  /** Fetches a range up to its limit, since that takes few more round trips than its least, and saves runs. */
  async #walk(snapshot: Snapshot, wanted: Wanted): Promise<void> {
    const fetch: Fetch = async (range) => {
      const [page] = await this.#pagesOf(snapshot, [{ ...wanted, ...range }]);
      return { rows: rowsOf(page), isWhole: !page.resume };
    };
    if (!(await this.#hasRoom(snapshot))) return;
    for await (const part of walk(wanted, fetch)) {
      snapshot.rows.add(part, part.rows, true);
      if (!(await this.#hasRoom(snapshot))) return;
    }
  }

  async #pagesOf(snapshot: Snapshot, asked: Wanted[]): Promise<Page[]> {
    const read = (ranges: Selection[]) => this.pages.later(ranges, snapshot.read.stamp.height);
    return snapshot.pagesOf(await Promise.all(inRequests(selectionsOf(snapshot.cell, asked)).map(read)));
  }

  async #hasRoom({ rows }: Snapshot): Promise<boolean> {
    this.room.bytes += rows.bytes - this.#bytes;
    this.#bytes = rows.bytes;
    if (this.room.bytes > SHARED_BYTES_MAX && rows.bytes > SMALL_BYTES_MAX)
      this.#endTurn ??= await this.room.growing.take();
    return rows.bytes <= HELD_BYTES_MAX;
  }
}

/** Whether so many requests are likely to bring all of it. */
export function fitIn(requests: number, wanted: Wanted[]): boolean {
  const rows = wanted.reduce((sum, { least }) => sum + least, 0);
  return wanted.length <= requests * REQUEST_RANGES_MAX && rows <= PAGE_ROWS_MAX;
}

export function selectionsOf(cell: CellId, wanted: Wanted[]): Selection[] {
  return wanted.map(({ start, end, limit, reverse }) => ({
    start: keys.stored(cell, start),
    end: keys.stored(cell, end),
    limit,
    reverse,
  }));
}

function rowsOf({ entries }: Page): Entry[] {
  return entries.map(({ key, value }) => ({ key: key.subarray(STORE_PREFIX_BYTES), value }));
}

function inRequests(ranges: Selection[]): Selection[][] {
  return Array.from({ length: Math.ceil(ranges.length / RANGES_MAX) }, (_, i) =>
    ranges.slice(i * RANGES_MAX, (i + 1) * RANGES_MAX),
  );
}
