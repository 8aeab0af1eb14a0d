// **`paging.keeper`.** A cursor's page goes first to the source that gave the page before. If that has no
// connection, the TypeScript client dials it once, without waiting for `dials.budget`.

import { areOfOtherChains, type Stamp } from "./proof.ts";
import type { Source } from "./sources.ts";
import type { Transport } from "./transport.ts";

/** No source keeps a height for longer. */
const KEPT_MS_MAX = 120_000;

/** Which source keeps each height that this client has had retained. */
export class Keepers {
  /** By subnet and height, with the least recently used first. */
  readonly #keepers = new Map<string, { source: Source; stamp: Stamp; notedMs: number; mayDial: boolean }>();

  /** The source has given a good page at this height. */
  note(stamp: Stamp, source: Source): void {
    const [key, notedMs] = [`${stamp.subnet}.${stamp.height}`, performance.now()];
    this.#keepers.delete(key);
    this.#keepers.set(key, { source, stamp: { ...stamp }, notedMs, mayDial: true });
    for (const [oldKey, old] of this.#keepers) {
      if (notedMs - old.notedMs < KEPT_MS_MAX) break;
      this.#keepers.delete(oldKey);
    }
  }

  /** Whether another block was retained at this height. A restored chain has the lost one's heights. */
  isOfAnotherChain(stamp: Stamp): boolean {
    const keeper = this.#keepers.get(`${stamp.subnet}.${stamp.height}`);
    return keeper !== undefined && areOfOtherChains(keeper.stamp, stamp);
  }

  /** Returns the keeper, if one is known. It is dialled if need be, but only once for each page that it has given. */
  reach(subnet: number, height: number, transport: Transport): Source | undefined {
    const keeper = this.#keepers.get(`${subnet}.${height}`);
    if (keeper?.mayDial && !transport.isLinked(keeper.source)) {
      keeper.mayDial = false;
      transport.dialAnyway(keeper.source, subnet);
    }
    return keeper?.source;
  }
}
