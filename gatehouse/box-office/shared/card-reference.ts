// What a device signs when it gives a card. A holder's key is public, and a setup's id stays in logs and histories, so with only
// those a stranger could put a card or an address on someone else's account.

import { ed25519 } from "@noble/curves/ed25519.js";
import { encode, toHex } from "@tessellate/client";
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
