import { InterfaceChanged, type Cell, type Shape, type Stamp, type View } from "@tessellate/client";

/** An idle subnet still certifies a height every second or two. */
const STALLED_AFTER_MS = 6000;

/** Part of a cell, kept up to date by a subscription. */
export class Live<T> {
  value?: T;
  stamp?: Stamp;
  /** The cell has been upgraded, and this page can no longer read it. */
  isOutdated = false;
  #isStale = false;
  #advancedAtMs = performance.now();
  readonly #stop = new AbortController();

  constructor(cell: Pick<Cell<Shape>, "watch">, view: View<T>, everyMs: number, changed: () => void) {
    const confirm = (stamp: Stamp) => {
      if (stamp.height !== this.stamp?.height) this.#advancedAtMs = performance.now();
      this.stamp = stamp;
      changed();
    };
    void (async () => {
      for await (const seen of cell.watch([view], {
        signal: this.#stop.signal,
        everyMs,
        onUnchanged: confirm,
      })) {
        [this.value] = seen.values;
        this.#isStale = seen.isStale;
        confirm(seen.stamp);
      }
    })().catch((error) => {
      if (!(error instanceof InterfaceChanged)) throw error;
      [this.isOutdated, this.#isStale] = [true, true];
      changed();
    });
  }

  get isStalled(): boolean {
    return this.#isStale || performance.now() - this.#advancedAtMs > STALLED_AFTER_MS;
  }

  /** Holds lapse by the subnet's clock, and the buyer's may be wrong. So count on from the last certified time. */
  get nowUs(): number {
    return (this.stamp?.timeUs ?? 0) + 1000 * (performance.now() - this.#advancedAtMs);
  }

  stop(): void {
    this.#stop.abort();
  }
}
