// What the page asks of the shop's own server. All else goes to the network.

import { encode, fromHex, publicKeyOf } from "@tessellate/client";
import { fetchPatiently, isRefusal, parseIfJson } from "./patient-fetch.ts";

const NO_ANSWER = "it does not answer, or cannot reach your wallet";

/** The shop has answered, and said no. */
export class Refusal extends Error {}

/** A sign-in's approval works only once, so that request is not repeated once the shop has had it. */
export async function ask<T>(path: string, body?: Uint8Array, headers?: HeadersInit): Promise<T> {
  const request = body && { method: "POST", body: Uint8Array.from(body), headers };
  const answer = await fetchPatiently(path, request, (status, text) => {
    if (isRefusal(status)) throw new Refusal(text);
    if (status !== 200 && path === "sign-in") throw new Error(NO_ANSWER);
    return status === 200 ? parseIfJson<T>(text) : undefined;
  });
  if (answer === undefined) throw new Error(NO_ANSWER);
  return answer;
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
