// The queue's order, computed from the certified seed. The cell's `queue.rs` enforces the same order.

import { sha256 } from "@noble/hashes/sha2.js";
import { msOf, type Draw, type Terms } from "./event.ts";

const SHUFFLE_ROUNDS = 90;

/** From 0. */
export function placeOf({ seed, entrants }: Draw, buyer: number): number {
  if (buyer >= entrants) return buyer;
  const input = Uint8Array.of(...seed, 0, 0, 0, 0, 0);
  let index = buyer;
  for (let round = 0; round < SHUFFLE_ROUNDS; round++) {
    input[32] = round;
    const pivot = new DataView(sha256(input.subarray(0, 33)).buffer).getBigUint64(0, true) % BigInt(entrants);
    const partner = (Number(pivot) + entrants - index) % entrants;
    const position = Math.max(index, partner);
    new DataView(input.buffer).setUint32(33, position >>> 8, true);
    if ((sha256(input)[(position & 255) >> 3] >> (position & 7)) & 1) index = partner;
  }
  return index;
}

export function turnMs(draw: Draw, place: number, terms: Terms): number {
  return msOf(draw.time_us) + (60_000 * place) / terms.buyers_per_minute;
}
