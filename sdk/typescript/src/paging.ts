// Putting the pages of one height together into a read of one cell.

import { Reader } from "./borsh.ts";
import { compare, equal } from "./bytes.ts";
import { CursorExpired } from "./errors.ts";
import { keys, only, under } from "./keys.ts";
import { cellName, type CellId } from "./network.ts";
import { areOfOtherChains, type Stamp } from "./proof.ts";
import { ancestryRanges, descendsFrom, type Ancestor, type Provenance } from "./restores.ts";
import type { Read } from "./reads.ts";
import type { Selection } from "./wire.ts";
import type { Entry } from "./witness.ts";

/** Parts of one cell at one height, when it had run `seq` messages. */
export interface CellRead {
  stamp: Stamp;
  /** As in `Read`. */
  isStale: boolean;
  seq: number;
  module: Uint8Array;
  /** The entries of each range asked for. */
  ranges: Entry[][];
  /** Only a read of several pages learns this, so that it can be carried on at a later height. */
  provenance?: Provenance;
}

/** What is left of a selection, and where its entries go. */
type Unfinished = Selection & { entries: Entry[] };

/** How far a read had come, when its cell had run `seq` messages. */
export interface Progress extends Ancestor {
  seq: number;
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
    this.result = {
      stamp,
      isStale,
      seq: reader.u64(),
      module: reader.take(32),
      ranges,
      provenance: earlier?.provenance,
    };
    this.add({ ...first, pages: pages.slice(1) });
  }

  get isComplete(): boolean {
    return this.#unfinished.length === 0;
  }

  /** What to ask for next. */
  get remaining(): Selection[] {
    return this.#unfinished.map(({ limit = Infinity, entries, ...range }) => ({
      ...range,
      limit: limit - entries.length,
    }));
  }

  get entryCount(): number {
    return this.result.ranges.reduce((sum, entries) => sum + entries.length, 0);
  }

  /** A copy, from which one other read can carry on, once the provenance is known. */
  get progress(): Progress | undefined {
    const { seq, stamp, provenance } = this.result;
    if (!provenance) return undefined;
    const copies = new Map(this.result.ranges.map((entries) => [entries, [...entries]]));
    const unfinished = this.#unfinished.map((it) => ({ ...it, entries: copies.get(it.entries)! }));
    return { seq, stamp, provenance, ranges: [...copies.values()], unfinished, remaining: this.remaining };
  }

  /** Takes in the answer to `remaining`. After a restore, another block has the same height. */
  add({ pages, stamp }: Read): void {
    if (areOfOtherChains(this.result.stamp, stamp)) throw new CursorExpired(stamp.height);
    this.#unfinished = this.#unfinished.flatMap((selection, i) => {
      const { entries, limit = Infinity } = selection;
      for (const entry of pages[i].entries.slice(0, limit - entries.length)) entries.push(entry);
      const { resume } = pages[i];
      return resume && entries.length < limit
        ? [{ ...selection, [selection.reverse ? "end" : "start"]: resume }]
        : [];
    });
  }
}

export function copyOf({ start, end, limit, reverse }: Selection): Selection {
  // A request is encoded again from timers, where an error would end the program.
  if (limit !== undefined && !(limit >= 0 && Math.floor(limit) === limit))
    throw new RangeError(`a limit is a whole number of entries, and cannot be ${limit}`);
  return { start: new Uint8Array(start), end: new Uint8Array(end), limit, ...(reverse && { reverse }) };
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

/** The ranges of a read that can show a cell's store to be as an earlier read found it. */
export function withAncestry(earlier: Ancestor, cell: CellId, ranges: Selection[]): Selection[] {
  return [...ancestryRanges(earlier), ...withRow(cell, ranges)];
}

/**
 * Rule `paging.carry-on`. On one chain, a cell's store never changes while its `seq` stands still. If the answer to `withAncestry`
 * shows that, this gives it as the answer to `withRow`. A restored subnet gives the same `seq` to other messages.
 */
export function ifSameStore(earlier: Ancestor & { seq: number }, later: Read): Read | undefined {
  const pages = later.pages.slice(ancestryRanges(earlier).length);
  const [row] = pages[0].entries;
  const isSame = row && new Reader(row.value).u64() === earlier.seq && descendsFrom(earlier, later);
  return isSame ? { ...later, pages } : undefined;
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
