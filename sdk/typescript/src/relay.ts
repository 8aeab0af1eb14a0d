// **`reads.relayed`.** A proof needs no trust in whoever carries it, so a web server or a cache can give
// one proof to any number of users, who then need no connection to the network.
//
// In TypeScript, a server may fetch one proof with `prove`, and give it to any number of users, who need no
// connection to read it with `readRelayed`. It is verified and marked as stale like any other, and refused
// under `fresh.floor` and `fresh.kept-call`.

import { Reader, sized } from "./borsh.ts";
import { join } from "./bytes.ts";
import { Invalid, Unanswered } from "./errors.ts";
import { readProof, type Proof } from "./proof.ts";
import { Query, type Context, type Read } from "./reads.ts";
import type { Asked, Selection } from "./wire.ts";
import type { Page } from "./witness.ts";

const RANGE_BYTES_MAX = 128 * 1024;

/** A read that remembers its proof. */
export class ProvingQuery extends Query {
  readonly #proofs = new WeakMap<Page[], Proof>();

  /** The proof of its answer, as `POST /v1/query` would give it. */
  proofOf({ pages, isStale }: Read, ranges: Selection[]): Uint8Array {
    if (isStale) throw new Unanswered(this.subnet, "no source had a fresh proof");
    if (!isWhole(pages, ranges)) throw new RangeError("these ranges do not fit in one proof");
    const { certificate, witness } = this.#proofs.get(pages)!;
    return join(certificate, sized(witness));
  }

  protected override ask(): Asked[] {
    return super.ask().map((range) => ({ ...range, bytes: RANGE_BYTES_MAX }));
  }

  protected override async verify(proof: Proof, asked: Asked[]): Promise<Read> {
    const read = await super.verify(proof, asked);
    this.#proofs.set(read.pages, proof);
    return read;
  }
}

/** Throws `Invalid` if the proof is false or lacks part of the ranges, and `Unanswered` if the user has seen a newer state. */
export async function readRelayed(
  context: Context,
  subnet: number,
  ranges: Selection[],
  bytes: Uint8Array,
): Promise<Read> {
  const { verifier, freshness, memory } = context;
  const { stamp, witness } = await verifier.verify(subnet, readProof(new Reader(bytes)));
  const pages = ranges.map((range) => witness.range(range));
  if (!isWhole(pages, ranges)) throw new Invalid("the answer leaves out what was asked for");
  freshness.observe(stamp);
  // Rules `fresh.floor` and `fresh.kept-call`.
  if (stamp.height < memory.seen(subnet) || context.timeRequests(subnet).isFloorUnknown)
    throw new Unanswered(subnet, "this user may have seen a newer state than the proof's");
  memory.see(subnet, stamp.height);
  return { stamp, isStale: !freshness.isFresh(stamp, performance.now()), pages };
}

function isWhole(pages: Page[], ranges: Selection[]): boolean {
  return pages.every(({ entries, resume }, i) => !resume || entries.length >= (ranges[i].limit ?? Infinity));
}
