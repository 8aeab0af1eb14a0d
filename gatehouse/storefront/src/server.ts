// What the page asks of the shop's own server. All else goes to the network.

import { encode, fromHex, publicKeyOf } from "@tessellate/client";

export async function ask<T>(path: string, body?: Uint8Array, headers?: HeadersInit): Promise<T> {
  const response = await fetch(path, body && { method: "POST", body: Uint8Array.from(body), headers });
  if (response.status !== 200) throw new Error(await response.text());
  return response.json();
}

/** The shop learns only the key's public half. It answers with a buyer's number, a pass, and the height at which the key got the account. */
export function enrol(
  secretKey: Uint8Array,
  invitation: string = new URLSearchParams(location.search).get("invitation") ?? "",
): Promise<{ user: number; pass: string; height: number; time_ms: number }> {
  // Only a key that has no account yet needs the invitation.
  return ask("enrol", publicKeyOf(secretKey), { invitation: encodeURIComponent(invitation) });
}

export async function sealingKeyOf(user: number): Promise<Uint8Array> {
  return fromHex((await ask<{ key: string }>("sealing-key", encode("u32", user))).key);
}
