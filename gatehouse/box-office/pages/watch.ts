import type { Seen, WatchOptions } from "@tessellate/client";
import { redraw, showFailure } from "./device.ts";

/** The newest certified state of one subject at a time. */
export class Watch<T> {
  seen?: Seen<T>;
  #current?: { subject: unknown; everyMs: number; stop: AbortController };

  constructor(private readonly onChange: () => void = () => {}) {}

  /** It does nothing if this is the present subject and pace. */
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
    const run = async (): Promise<void> => {
      for await (const seen of start?.({ signal, everyMs }) ?? []) {
        if (signal.aborted) return;
        this.seen = seen;
        this.onChange();
        redraw();
      }
    };
    run().catch(showFailure);
  }
}
