// What the cell knows a card by. Its store is public, so that is a MAC under the office's key, and confirms no guess at a number.

import { createHash, createHmac } from "node:crypto";
import { explain, type Refusal } from "../shared/event.ts";
import { readSecretKey, type Tess } from "./tess.ts";

/** As in the cell's `cards.rs`. */
const KEYED = "ffffffff";

export class Fingerprints {
  readonly #secret: Uint8Array;

  constructor(
    private readonly tess: Tess,
    private readonly id: string,
  ) {
    this.#secret = readSecretKey(tess.fileOf(id, "key"));
  }

  /** Takes the provider's id for the card. */
  of(card: string): string {
    return this.keyed(createHash("sha256").update(`${this.id}/${card}`).digest("hex").slice(0, 32));
  }

  /** Takes the plain hash, which is all that an event from before protocol version 14 has of a card. */
  keyed(plain: string): string {
    return (
      KEYED + createHmac("sha256", this.#secret).update(`gatehouse/fingerprint/${plain}`).digest("hex")
    ).slice(0, 32);
  }

  /** Replaces each plain hash in the cell's store. */
  async rekey(): Promise<void> {
    let left: string[] = [];
    do {
      const outcome = await this.tess.call<Refusal, string[]>(
        this.id,
        "rekey",
        left.map((it) => [it, this.keyed(it)]),
      );
      if (outcome.verdict === "refused") throw new Error(explain(outcome.value));
      left = outcome.value;
    } while (left.length);
  }
}
