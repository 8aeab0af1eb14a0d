// What ties a card's check at the provider to a buyer's key. Keys are public, so it is a signature: with the bare key, a stranger
// could put a card on someone else's account.

import { ed25519 } from "@noble/curves/ed25519.js";
import { encode, fromHex, toHex } from "@tessellate/client";

export function cardReference(secretKey: Uint8Array, cell: string): string {
  return toHex(ed25519.sign(statement(cell), secretKey));
}

/** For the server, where the same check in JavaScript would take most of its thread. */
export async function isCardReference(reference: string, key: Uint8Array, cell: string): Promise<boolean> {
  if (!/^[0-9a-f]{128}$/.test(reference)) return false;
  const imported = await crypto.subtle.importKey("raw", key.slice(), "Ed25519", false, ["verify"]);
  return crypto.subtle.verify("Ed25519", imported, fromHex(reference).slice(), statement(cell).slice());
}

function statement(cell: string): Uint8Array {
  return encode("string", `gatehouse/card/${cell}`);
}
