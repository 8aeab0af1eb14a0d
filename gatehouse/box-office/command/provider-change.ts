// Keeps an open payment from going to a second provider, which would not know its idempotency key and so would move the money again.

import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import type { Tess } from "./tess.ts";

/** The addresses to which an event's open payments may have been posted. They are kept beside its keys. */
export class ProviderAddresses {
  readonly #file: string;

  constructor(
    private readonly tess: Tess,
    private readonly id: string,
  ) {
    this.#file = tess.fileOf(id, "providers");
  }

  /** For an event that an earlier release has served, which kept no such record. */
  noteIfNone(url: string): void {
    if (!existsSync(this.#file)) this.#write([url]);
  }

  /** Runs `startPosting`, unless a payment is open and this may be another provider than before. */
  async change(url: string, isSame: boolean, startPosting: () => Promise<void>): Promise<void> {
    const before = existsSync(this.#file) ? readFileSync(this.#file, "utf8").split("\n").filter(Boolean) : [];
    const others = before.filter((it) => it !== url);
    if (before.length && !others.length) return startPosting();
    if (others.length && !isSame) await this.#requireNoneOpen(others, url);
    // Both are on record meanwhile, since the start fails if a server with the old address is still running.
    this.#write([...others, url]);
    await startPosting().catch((error: Error) => {
      this.#write(before);
      throw error;
    });
    this.#write([url]);
  }

  async #requireNoneOpen(others: string[], url: string): Promise<void> {
    const outboxes = ["charges", "refunds"].map((name) => this.tess.read<unknown[]>(this.id, name));
    const open = (await Promise.all(outboxes)).flat();
    if (!open.length) return;
    throw new Error(
      `\`sale.provider\` was ${others.join(" or ")}, and another provider could charge or refund a card again. Payments that are open: ${open.length}.
Put that address back until they are settled. If ${url} is the same provider, add --same-provider`,
    );
  }

  #write(urls: string[]): void {
    const draft = `${this.#file}.${process.pid}`;
    writeFileSync(draft, urls.join("\n"), { mode: 0o600, flush: true });
    renameSync(draft, this.#file);
  }
}
