// Putting the pages of one height together into a read of one cell.

import { Reader } from "./borsh.ts";
import { equal } from "./bytes.ts";
import { keys, only } from "./keys.ts";
import { cellName, type CellId } from "./network.ts";
import type { Stamp } from "./proof.ts";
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
}

/** A read of one cell that may need more pages. */
export class PagedRead {
  readonly result: CellRead;
  /** What is left of each unfinished selection, and where its entries go. */
  #unfinished: (Selection & { entries: Entry[] })[];

  /** `first` answers `withRow(cell, selections)`. */
  constructor(cell: CellId, selections: Selection[], first: Read) {
    const { stamp, isStale, pages } = first;
    const [row] = pages[0].entries;
    if (!row) throw new RangeError(`there is no cell ${cellName(cell)} at height ${stamp.height}`);
    const reader = new Reader(row.value);
    this.#unfinished = selections.map((selection) => ({ ...selection, entries: [] }));
    const ranges = this.#unfinished.map(({ entries }) => entries);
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

export function withRow(cell: CellId, ranges: Selection[]): Selection[] {
  return [only(keys.row(cell)), ...ranges];
}

export function haveSameEntries(a: CellRead, b: CellRead): boolean {
  const [old, now] = [a.ranges.flat(), b.ranges.flat()];
  return (
    old.length === now.length &&
    old.every(({ key, value }, i) => equal(key, now[i].key) && equal(value, now[i].value))
  );
}
