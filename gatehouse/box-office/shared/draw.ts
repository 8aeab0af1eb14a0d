// The queue's order, computed from the certified seed. The cell's `queue.rs` enforces the same order.

import { sha256 } from "@noble/hashes/sha2.js";
import { msOf, type Draw, type Terms } from "./event.ts";

const ROUNDS = [...Array(90).keys()];

/** From 0. */
export function placeOf(draw: Draw, buyer: number): number {
  return ROUNDS.reduce(swapperOf(draw), buyer);
}

/** Each round undoes itself, so the rounds in reverse undo the shuffle. */
export function buyerAt(draw: Draw, place: number): number {
  return ROUNDS.reduceRight(swapperOf(draw), place);
}

function swapperOf({ seed, entrants }: Draw): (index: number, round: number) => number {
  const input = Uint8Array.of(...seed, 0, 0, 0, 0, 0);
  return (index, round) => {
    if (index >= entrants) return index;
    input[32] = round;
    const pivot = new DataView(sha256(input.subarray(0, 33)).buffer).getBigUint64(0, true) % BigInt(entrants);
    const partner = (Number(pivot) + entrants - index) % entrants;
    const position = Math.max(index, partner);
    new DataView(input.buffer).setUint32(33, position >>> 8, true);
    return (sha256(input)[(position & 255) >> 3] >> (position & 7)) & 1 ? partner : index;
  };
}

export function turnMs(draw: Draw, place: number, terms: Terms): number {
  return msOf(draw.time_us) + (60_000 * place) / terms.buyers_per_minute;
}
