import type { Seen, Stamp, WatchOptions } from "@tessellate/client";

/** As the client's rule `fresh.silence`, which speaks only of what one subscription has yielded. */
const SILENCE_MS_MAX = 5_000;

/** The newest certified state of one subject at a time. */
export class Watch<T> {
  seen?: Seen<T>;
  /** The last block that it has heard of. */
  heard: Pick<Stamp, "height" | "timeUs"> = { height: 0, timeUs: 0 };
  /** The last height at which `seen` was shown to hold. */
  #height = 0;
  #current?: { subject: unknown; everyMs: number; stop: AbortController };
  /** It is set from when a subscription takes over what an earlier one has seen, until it hears for itself. */
  #silence?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly onChange: () => void,
    private readonly onFailure: (error: Error) => void,
  ) {}

  /** Whether what it shows came from the network. */
  get hasHeard(): boolean {
    return !!this.seen && this.#height > 0;
  }

  /** Whether what it shows may be from before that height. */
  isBehind(height: number): boolean {
    return this.#height < height;
  }

  /** It does nothing if this is the present subject and pace. At a pace of `Infinity` it only keeps what it has seen. */
  follow(
    subject: unknown,
    everyMs: number,
    start?: (options: WatchOptions) => AsyncGenerator<Seen<T>>,
  ): void {
    const old = this.#current;
    if (old && old.subject === subject && old.everyMs === everyMs) return;
    old?.stop.abort();
    if (old?.subject !== subject) this.seen = undefined;
    const { signal } = (this.#current = { subject, everyMs, stop: new AbortController() }).stop;
    const onUnchanged = (stamp: Stamp): void => {
      if (!signal.aborted) this.#hear(this.seen!, stamp);
    };
    const run = async (): Promise<void> => {
      for await (const seen of start?.({ signal, everyMs, onUnchanged }) ?? []) {
        if (signal.aborted) return;
        this.#hear(seen, seen.stamp);
      }
    };
    if (everyMs === Infinity || !this.seen) this.#endSilence();
    else
      this.#silence ??= setTimeout(
        () => this.#show({ ...this.seen!, isStale: true }, this.#height),
        SILENCE_MS_MAX,
      );
    if (everyMs < Infinity) run().catch(this.onFailure);
  }

  #endSilence(): void {
    clearTimeout(this.#silence);
    this.#silence = undefined;
  }

  /** Shows an earlier state as stale, if it has heard nothing yet. */
  assume(seen: Seen<T>): void {
    if (!this.seen) this.#show({ ...seen, isStale: true }, 0);
  }

  #hear(seen: Seen<T>, { height, timeUs }: Stamp): void {
    this.heard = { height, timeUs };
    this.#show(seen, height);
  }

  #show(seen: Seen<T>, height: number): void {
    [this.seen, this.#height] = [seen, height];
    this.#endSilence();
    this.onChange();
  }
}
