// Fetching ranges of one cell, all at one height.

import type { Client, WaitOptions } from "../client.ts";
import { CursorExpired } from "../errors.ts";
import { keys } from "../keys.ts";
import type { CellId } from "../network.ts";
import { PagedRead, withRow, type CellRead } from "../paging.ts";
import { areOfOtherChains } from "../proof.ts";
import { RANGES_MAX, type Read } from "../reads.ts";
import type { Selection } from "../wire.ts";
import type { Entry, Page } from "../witness.ts";
import { justAfter, Rows, type Wanted } from "./rows.ts";
import { walk, type Fetch } from "./walk.ts";

export const ROW_BYTES_MAX = 64 * 2 ** 20;
export const STALE_AFTER_MS = 5000;
/** One range of a request is left for the cell's row. */
const REQUEST_RANGES_MAX = RANGES_MAX - 1;
const REQUESTS_AT_ONCE = 8;
/** More rows than this seldom fit in one page. */
const PAGE_ROWS_MAX = 2000;
const STORE_PREFIX_BYTES = 8;

/** The rows of one cell that have been proven at one height. */
export class Snapshot {
  readonly rows = new Rows();
  /** Whether a source keeps the height, so that more can be fetched. */
  isRetained = false;
  /** Whether some range needs another page. */
  isCutShort = false;
  readonly #madeMs = performance.now();

  constructor(
    private readonly cell: CellId,
    readonly read: CellRead,
  ) {}

  /** Requests that are sent together mostly get one height. If they do not, it fails with `CursorExpired`. */
  static async take(
    client: Client,
    cell: CellId,
    wanted: Wanted[],
    mustRetain: boolean,
    { signal }: WaitOptions,
  ): Promise<Snapshot> {
    const isRetained = mustRetain || !fitIn(REQUESTS_AT_ONCE, wanted);
    const now = isRetained ? wanted.slice(0, REQUEST_RANGES_MAX) : wanted;
    const options = { signal, at: isRetained ? ("retained" as const) : undefined };
    const requests = inRequests(withRow(cell, selectionsOf(cell, now)));
    const reads = await Promise.all(requests.map((ranges) => client.read(cell.subnet, ranges, options)));
    const snapshot = new Snapshot(cell, new PagedRead(cell, [], reads[0]).result);
    const unread = [...snapshot.add(now, snapshot.#pagesOf(reads).slice(1)), ...wanted.slice(now.length)];
    [snapshot.isRetained, snapshot.isCutShort] = [isRetained, unread.length > 0];
    return isRetained ? snapshot.extend(client, unread, { signal }) : snapshot;
  }

  async extend(client: Client, wanted: Wanted[], { signal }: WaitOptions): Promise<Snapshot> {
    const read = (ranges: Selection[]) =>
      client.read(this.cell.subnet, ranges, { signal, at: this.read.stamp.height });
    for (const unread = [...wanted]; unread.length > 0 && this.rows.bytes <= ROW_BYTES_MAX;) {
      const long = unread.findIndex(({ least }) => least > PAGE_ROWS_MAX);
      if (long >= 0) {
        await this.#walk(unread.splice(long, 1)[0], read);
        continue;
      }
      const asked = unread.splice(0, REQUESTS_AT_ONCE * RANGES_MAX);
      const reads = await Promise.all(inRequests(selectionsOf(this.cell, asked)).map(read));
      unread.push(...this.add(asked, this.#pagesOf(reads)));
    }
    return this;
  }

  /** Fetches a range up to its limit, since that takes few more round trips than its least, and saves runs. */
  async #walk(wanted: Wanted, read: (ranges: Selection[]) => Promise<Read>): Promise<void> {
    const fetch: Fetch = async (range) => {
      const [page] = this.#pagesOf([await read(selectionsOf(this.cell, [{ ...wanted, ...range }]))]);
      return { rows: rowsOf(page), isWhole: !page.resume };
    };
    for await (const part of walk(wanted, fetch)) {
      this.rows.add(part, part.rows, true);
      if (this.rows.bytes > ROW_BYTES_MAX) return;
    }
  }

  get isStale(): boolean {
    return this.read.isStale || performance.now() - this.#madeMs >= STALE_AFTER_MS;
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

  #pagesOf(reads: Read[]): Page[] {
    const own = this.read.stamp;
    if (reads.some(({ stamp }) => areOfOtherChains(own, stamp))) throw new CursorExpired(own.height);
    return reads.flatMap(({ pages }) => pages);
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
