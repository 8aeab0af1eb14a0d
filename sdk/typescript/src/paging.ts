// Putting the pages of one height together into a read of one cell.

import { Reader } from "./borsh.ts";
import { compare, equal } from "./bytes.ts";
import { keys, only, under } from "./keys.ts";
import { cellName, type CellId } from "./network.ts";
import type { Stamp } from "./proof.ts";
import type { Read } from "./reads.ts";
import type { Selection } from "./wire.ts";
import type { Entry } from "./witness.ts";

/** Rule `paging.carry-on`. A subnet that is restored from a backup gives the same `seq` to other messages, but that takes it longer than this. */
const CARRIED_ON_WITHIN_US = 60_000_000;

/** Parts of one cell at one height, when it had run `seq` messages. */
export interface CellRead {
  stamp: Stamp;
  /** As in `Read`. */
  isStale: boolean;
  seq: number;
  module: Uint8Array;
  /** The entries of each range asked for. */
  ranges: Entry[][];
}

/** What is left of a selection, and where its entries go. */
type Unfinished = Selection & { entries: Entry[] };

/** How far a read had come, when its cell had run `seq` messages. */
export interface Progress {
  seq: number;
  stamp: Stamp;
  ranges: Entry[][];
  unfinished: Unfinished[];
  remaining: Selection[];
}

/** A read of one cell that may need more pages. */
export class PagedRead {
  readonly result: CellRead;
  #unfinished: Unfinished[];

  /**
   * `first` answers `withRow(cell, selections)`, or `withRow(cell, earlier.remaining)` if the read carries on from an earlier one.
   * Then it is sound only if both have the same `seq`, and the selections are within the cell's store.
   */
  constructor(cell: CellId, selections: Selection[], first: Read, earlier?: Progress) {
    const { stamp, isStale, pages } = first;
    const [row] = pages[0].entries;
    if (!row) throw new RangeError(`there is no cell ${cellName(cell)} at height ${stamp.height}`);
    const reader = new Reader(row.value);
    this.#unfinished = earlier?.unfinished ?? selections.map((selection) => ({ ...selection, entries: [] }));
    const ranges = earlier?.ranges ?? this.#unfinished.map(({ entries }) => entries);
    this.result = { stamp, isStale, seq: reader.u64(), module: reader.take(32), ranges };
    this.add({ ...first, pages: pages.slice(1) });
  }

  get isComplete(): boolean {
    return this.#unfinished.length === 0;
  }

  /** What to ask for next. */
  get remaining(): Selection[] {
    return this.#unfinished.map(({ start, end, limit = Infinity, entries }) => ({
      start,
      end,
      limit: limit - entries.length,
    }));
  }

  get entryCount(): number {
    return this.result.ranges.reduce((sum, entries) => sum + entries.length, 0);
  }

  /** A copy, from which one other read can carry on. */
  get progress(): Progress {
    const copies = new Map(this.result.ranges.map((entries) => [entries, [...entries]]));
    const unfinished = this.#unfinished.map((it) => ({ ...it, entries: copies.get(it.entries)! }));
    const { seq, stamp } = this.result;
    return { seq, stamp, ranges: [...copies.values()], unfinished, remaining: this.remaining };
  }

  /** Takes in the answer to `remaining`. */
  add({ pages }: Read): void {
    this.#unfinished = this.#unfinished.flatMap((selection, i) => {
      const { entries, limit = Infinity } = selection;
      for (const entry of pages[i].entries.slice(0, limit - entries.length)) entries.push(entry);
      const start = pages[i].resume;
      return start && entries.length < limit ? [{ ...selection, start }] : [];
    });
  }
}

export function copyOf({ start, end, limit }: Selection): Selection {
  // A request is encoded again from timers, where an error would end the program.
  if (limit !== undefined && !(limit >= 0 && Math.floor(limit) === limit))
    throw new RangeError(`a limit is a whole number of entries, and cannot be ${limit}`);
  return { start: new Uint8Array(start), end: new Uint8Array(end), limit };
}

/** A watch keeps its last read to give it again, so the application gets a copy that it may change. */
export function copyOfRead(read: CellRead): CellRead {
  const copy = ({ key, value }: Entry) => ({ key: new Uint8Array(key), value: new Uint8Array(value) });
  const ranges = read.ranges.map((entries) => entries.map(copy));
  return { ...read, stamp: { ...read.stamp }, module: new Uint8Array(read.module), ranges };
}

export function withRow(cell: CellId, ranges: Selection[]): Selection[] {
  return [only(keys.row(cell)), ...ranges];
}

export function areInStore(cell: CellId, ranges: Selection[]): boolean {
  const store = under(keys.stored(cell));
  return ranges.every(({ start, end }) => compare(start, store.start) >= 0 && compare(end, store.end) <= 0);
}

/** Rule `paging.carry-on`. A cell's store never changes while its `seq` stands still. */
export function isSameStore(earlier: { seq: number; stamp: Stamp }, later: CellRead): boolean {
  return earlier.seq === later.seq && later.stamp.timeUs - earlier.stamp.timeUs <= CARRIED_ON_WITHIN_US;
}

/** The entries of `read` at the height of a later `row`, if that proves them to be unchanged. */
export function restamped(
  cell: CellId,
  ranges: Selection[],
  read: CellRead,
  row: CellRead,
): CellRead | undefined {
  return areInStore(cell, ranges) && isSameStore(read, row) ? { ...row, ranges: read.ranges } : undefined;
}

/** The same bytes may mean something else to another module. */
export function haveSameEntries(a: CellRead, b: CellRead): boolean {
  const [old, now] = [a.ranges.flat(), b.ranges.flat()];
  return (
    equal(a.module, b.module) &&
    old.length === now.length &&
    old.every(({ key, value }, i) => equal(key, now[i].key) && equal(value, now[i].value))
  );
}
