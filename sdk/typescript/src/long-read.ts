// A read of several pages. Rule `paging.carry-on`: a new try goes on from the one that has come furthest, if the cell has not changed.

import type { CellId } from "./network.ts";
import { areInStore, ifSameStore, PagedRead, withAncestry, withRow, type CellRead } from "./paging.ts";
import { RANGES_MAX, type Context } from "./reads.ts";
import { provenanceIn, provenanceRange } from "./restores.ts";
import { Rivals, type Pages } from "./rivals.ts";
import type { Selection } from "./wire.ts";

export class LongRead {
  /** The read that has come furthest, even if it has been given up, and whether a new one may carry on from there. */
  #furthest?: PagedRead;
  #mayCarryOn: boolean;

  constructor(
    private readonly context: Context,
    private readonly cell: CellId,
    private readonly ranges: Selection[],
  ) {
    this.#mayCarryOn = areInStore(cell, ranges);
  }

  /** Fails as `Rivals.run` does. */
  run(signal: AbortSignal, silenceMs?: number): Promise<CellRead> {
    return new Rivals(this.context, this.cell.subnet, (pages) => this.#read(pages)).run(signal, silenceMs);
  }

  async #read(pages: Pages): Promise<CellRead> {
    const { cell, ranges } = this;
    const earlier = this.#mayCarryOn ? this.#furthest?.progress : undefined;
    const rest = earlier && withAncestry(earlier, cell, earlier.remaining);
    let read: PagedRead | undefined;
    if (rest && rest.length <= RANGES_MAX) {
      const first = ifSameStore(earlier, await pages.first(rest));
      if (first) read = new PagedRead(cell, ranges, first, earlier);
      else this.#mayCarryOn = false;
    }
    read ??= new PagedRead(cell, ranges, await pages.first(withRow(cell, ranges)));
    while (!read.isComplete) {
      if (read.entryCount >= (this.#furthest?.entryCount ?? 0)) this.#furthest = read;
      const { remaining, result } = read;
      // The first page may have no room for another range.
      const extra = result.provenance ? [] : [provenanceRange()];
      const next = await pages.later([...extra, ...remaining], result.stamp.height);
      read.add({ ...next, pages: next.pages.slice(extra.length) });
      result.provenance ??= provenanceIn(next.pages[0]);
    }
    return read.result;
  }
}
