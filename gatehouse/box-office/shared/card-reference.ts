// What a device signs when it gives a card. A holder's key is public, and a setup's id stays in logs and histories, so with only
// those a stranger could put a card or an address on someone else's account.

import { ed25519 } from "@noble/curves/ed25519.js";
import { encode, fromHex, toHex } from "@tessellate/client";
import type { Contact } from "./event.ts";

/** Its signature is the reference of the card's check at the provider. */
export function cardStatement(cell: string): string {
  return `gatehouse/card/${cell}`;
}

export function detailsStatement(
  cell: string,
  setup: string,
  { name, email }: Contact,
  signedInTo: number | null,
  givenMs: number,
): string {
  return `gatehouse/details/${JSON.stringify([cell, setup, name.trim(), email.trim(), signedInTo, givenMs])}`;
}

export function sign(statement: string, secretKey: Uint8Array): string {
  return toHex(ed25519.sign(encode("string", statement), secretKey));
}

/** For the server, where the same check in JavaScript would take most of its thread. */
export async function isSigned(statement: string, signature: string, key: string): Promise<boolean> {
  if (!/^[0-9a-f]{128}$/.test(signature)) return false;
  const imported = await crypto.subtle.importKey("raw", fromHex(key).slice(), "Ed25519", false, ["verify"]);
  return crypto.subtle.verify(
    "Ed25519",
    imported,
    fromHex(signature).slice(),
    encode("string", statement).slice(),
  );
}
