// Certified look-ups for a server, which has many at once. A client is made for one user: each of its reads is verified alone, and
// hedged when it is late. So a burst would multiply itself, and use up the server's room at every gateway.

import type { Cell, Seen, View } from "@tessellate/client";
import type { EventCell } from "../shared/event-cell.ts";
import type { Reader } from "./reader.ts";

/** One read takes no more ranges. */
const VIEWS_A_READ = 7;
/** With the round trip to the nodes, this sets the rate of passes. A gateway lets one address have 32. */
const READS_AT_ONCE = 24;
const READ_MS_MAX = 5_000;

interface Lookup {
  view: View<unknown>;
  resolve(seen: Seen<unknown>): void;
  reject(error: unknown): void;
}

/** They wait in order for one of a few reads, and share it. */
export class Lookups {
  readonly #waiting: Lookup[] = [];
  #readers = 0;

  constructor(private readonly reader: Reader) {}

  get cell(): Cell<EventCell> {
    return this.reader.cell;
  }

  read<T>(view: View<T>): Promise<Seen<T>> {
    const seen = new Promise<Seen<unknown>>((resolve, reject) =>
      this.#waiting.push({ view, resolve, reject }),
    );
    if (this.#readers < READS_AT_ONCE) void this.#drain();
    return seen as Promise<Seen<T>>;
  }

  async #drain(): Promise<void> {
    for (this.#readers++; this.#waiting.length > 0;) {
      const [batch, signal] = [this.#waiting.splice(0, VIEWS_A_READ), AbortSignal.timeout(READ_MS_MAX)];
      const views = batch.map(({ view }) => view);
      await this.cell.read(views, { signal }).then(
        (seen) => batch.forEach(({ resolve }, index) => resolve({ ...seen, values: seen.values[index] })),
        // In an outage, those behind would only wait to fail too.
        (error) => {
          void this.reader.lookForRestore();
          for (const { reject } of [...batch, ...this.#waiting.splice(0)]) reject(error);
        },
      );
    }
    this.#readers--;
  }
}
