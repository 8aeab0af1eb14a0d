// A ticket's code: its buyer, order and index, and a secret that only the buyer's device can make. It is 40 characters of base 32.

import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { base32crockford } from "@scure/base";
import { cellName, decode, encode, type CellId, type Type } from "@tessellate/client";
import { EventCell } from "./event-cell.ts";

export type Code = EventCell["calls"]["admit"]["args"]["code"];

const [ADMIT]: Type[] = EventCell.flatMap((it) =>
  it.kind === "call" && it.name === "admit" ? [it.args] : [],
);

/** When a key got its account, as the cell's `held_since` has it. `null` is proof that the cell has no entry. */
export type HeldSince = bigint | null;

export function secretOf(
  secretKey: Uint8Array,
  since: HeldSince,
  event: CellId,
  order: number,
  ticket: number,
): Uint8Array {
  const name = `gatehouse/ticket/${cellName(event)}/${order}/${ticket}${since === null ? "" : `/${since}`}`;
  return hmac(sha256, secretKey, encode("string", name)).slice(0, 16);
}

export function hashOf(secret: Uint8Array, since: HeldSince): Uint8Array {
  return sha256(Uint8Array.of(...secret, ...(since === null ? [] : encode("u64", since))));
}

export function writeCode(code: Code): string {
  return base32crockford.encode(encode(ADMIT, { code }));
}

/** Case, spaces and dashes do not matter. */
export function readCode(text: string): Code | undefined {
  try {
    return (decode(ADMIT, base32crockford.decode(text.replace(/[\s-]/g, ""))) as { code: Code }).code;
  } catch {
    return undefined;
  }
}
