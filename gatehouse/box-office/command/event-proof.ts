// `GET /api/event`: one proof of the event's state, for all the pages that rest. They verify it, so any cache may keep it.

import type { ServerResponse } from "node:http";
import { eventViews } from "../shared/event-views.ts";
import type { Reader } from "./reader.ts";

const RENEWED_AFTER_MS = 400;
/** Until then, nobody waits for the next one. */
const GIVEN_FOR_MS = 1_000;
const READ_MS_MAX = 1_500;

export class EventProof {
  #newest = { bytes: new Uint8Array() as Uint8Array, askedMs: -Infinity };
  #renewal?: Promise<void>;

  constructor(
    private readonly reader: Reader,
    private readonly headers: Record<string, string>,
  ) {}

  async send(response: ServerResponse): Promise<void> {
    if (this.#ageMs >= RENEWED_AFTER_MS) this.#renewal ??= this.#renew();
    if (this.#ageMs >= GIVEN_FOR_MS) {
      const before = this.#newest;
      await this.#renewal;
      if (this.#newest === before) return void response.writeHead(503, this.headers).end();
    }
    const { bytes } = this.#newest;
    const headers = {
      ...this.headers,
      "Cache-Control": "public, max-age=1",
      "Content-Type": "application/octet-stream",
      "Content-Length": bytes.length,
    };
    response.writeHead(200, headers).end(bytes);
  }

  get #ageMs(): number {
    return performance.now() - this.#newest.askedMs;
  }

  async #renew(): Promise<void> {
    const [askedMs, signal] = [performance.now(), AbortSignal.timeout(READ_MS_MAX)];
    const { cell } = this.reader;
    const bytes = await cell.prove(eventViews(cell), { signal }).catch(() => undefined);
    if (bytes) this.#newest = { bytes, askedMs };
    else void this.reader.lookForRestore();
    this.#renewal = undefined;
  }
}
