// What ties a card's check at the provider to a buyer's key. Keys are public, so it is a signature: with the bare key, a stranger
// could put a card on someone else's account.

import { ed25519 } from "@noble/curves/ed25519.js";
import { encode, fromHex, toHex } from "@tessellate/client";

export function cardReference(secretKey: Uint8Array, cell: string): string {
  return toHex(ed25519.sign(statement(cell), secretKey));
}

export function isCardReference(reference: string, key: Uint8Array, cell: string): boolean {
  return (
    /^[0-9a-f]{128}$/.test(reference) &&
    ed25519.verify(fromHex(reference), statement(cell), key, { zip215: false })
  );
}

function statement(cell: string): Uint8Array {
  return encode("string", `gatehouse/card/${cell}`);
}
