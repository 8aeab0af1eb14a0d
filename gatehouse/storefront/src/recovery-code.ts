// A buyer's secret key as text that a person can copy by hand: 14 groups of four characters, in Crockford's base 32.

import { blake3 } from "@noble/hashes/blake3.js";
import { base32crockford } from "@scure/base";
import { fromHex } from "@tessellate/client";

const KEY_BYTES = 32;
/** With the key they fill the last character exactly. One slip in 16 million goes unnoticed. */
const CHECKSUM_BYTES = 3;
const CHARACTERS = ((KEY_BYTES + CHECKSUM_BYTES) * 8) / 5;

/** The checksum covers the network, so that another shop's code does not open an empty account here. */
export function recoveryCode(networkId: string, secretKey: Uint8Array): string {
  const checksum = blake3(Uint8Array.of(...fromHex(networkId), ...secretKey)).subarray(0, CHECKSUM_BYTES);
  return base32crockford.encode(Uint8Array.of(...secretKey, ...checksum)).replace(/.{4}(?=.)/g, "$& ");
}

/** Ignores case, spaces and dashes, and takes O for 0, and I or L for 1. Its errors are written for the buyer. */
export function keyOfCode(networkId: string, typed: string): Uint8Array {
  const code = typed.normalize("NFKC").replace(/[\s\p{Pd}\p{Cf}]/gu, "");
  const [stray] = /[^0-9A-TV-Za-tv-z]/u.exec(code) ?? [];
  if (stray) throw new Error(`A recovery code has no “${stray}” in it.`);
  if (code.length !== CHARACTERS)
    throw new Error(`A recovery code has ${CHARACTERS} letters and digits, and this has ${code.length}.`);
  const bytes = base32crockford.decode(code);
  const secretKey = bytes.slice(0, KEY_BYTES);
  if (recoveryCode(networkId, secretKey).replaceAll(" ", "") !== base32crockford.encode(bytes))
    throw new Error("This code has a mistake in it, or is from another shop.");
  return secretKey;
}
