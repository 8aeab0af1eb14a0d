// The browser's half of a login with passkeys (docs/build/login.md). `tess_cell::passkey` is the cell's.

import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { sized } from "./borsh.ts";
import { equal, fromHex, join, littleEndian } from "./bytes.ts";
import type { NetworkFile } from "./network.ts";

/** ECDSA on P-256 with SHA-256, the one kind that cells check. */
const ES256 = -7;
const POINT_BYTES = 65;
/** The user has this long to answer the browser, and the approval lasts two minutes more. */
const PROMPT_MS = 180_000;
const APPROVAL_MS = PROMPT_MS + 120_000;
const ADDING_LOCK = "tessellate-adding-passkey";

/** Whose accounts a passkey is for. */
export interface Tenancy {
  /** As the cell's `Site` has it. */
  network: Pick<NetworkFile, "id">;
  tenant: number;
}

export interface Passkey {
  id: Uint8Array;
  key: Uint8Array;
}

/** `SignIn` has the session's public key, and `Remove` a passkey's id. */
export type Action = { SignIn: Uint8Array } | { Add: Passkey } | { Remove: Uint8Array };

export interface Approval {
  by: Uint8Array;
  expires_us: bigint;
  authenticator_data: Uint8Array;
  client_data: Uint8Array;
  signature: Uint8Array;
}

/**
 * Runs all the work of adding a passkey, or refuses if another tab is at that. A device keeps one passkey for each account, so
 * a second one would replace the one that is on its way to the cell.
 */
export async function addingPasskey<T>(work: () => Promise<T>): Promise<T> {
  return navigator.locks.request(ADDING_LOCK, { ifAvailable: true }, (lock) =>
    lock ? work() : Promise.reject(new Error("Another tab is adding a passkey. Finish there, or close it")),
  );
}

/**
 * Has the browser make a passkey, which it lists by `label`. `account` is up to 54 bytes of your choice, which `approve` gives
 * back on any device. A device that has one of the `existing` passkeys refuses, since it would replace that one.
 */
export async function createPasskey(
  tenancy: Tenancy,
  { account, label, existing }: { account: Uint8Array; label: string; existing: Passkey[] },
): Promise<Passkey> {
  const publicKey: PublicKeyCredentialCreationOptions = {
    rp: { name: location.hostname },
    user: { id: join(prefixOf(tenancy), account), name: label, displayName: label },
    challenge: join(randomBytes(32)),
    pubKeyCredParams: [{ type: "public-key", alg: ES256 }],
    authenticatorSelection: { residentKey: "required", userVerification: "required" },
    excludeCredentials: existing.map(descriptorOf),
    timeout: PROMPT_MS,
  };
  const { rawId, response } = (await navigator.credentials.create({ publicKey })) as PublicKeyCredential;
  const described = new Uint8Array((response as AuthenticatorAttestationResponse).getPublicKey()!);
  return { id: new Uint8Array(rawId), key: described.slice(-POINT_BYTES) };
}

/**
 * Has the user approve the action with one of the `allowed` passkeys, or with any that they have for this site.
 * `trustedTimeMs` is the present time from your server or a certificate, and never the device's own.
 */
export async function approve(
  tenancy: Tenancy,
  action: Action,
  { trustedTimeMs, allowed = [] }: { trustedTimeMs: number; allowed?: Passkey[] },
): Promise<{ approval: Approval; account?: Uint8Array }> {
  const [prefix, expires_us] = [prefixOf(tenancy), BigInt(Math.round(1000 * (trustedTimeMs + APPROVAL_MS)))];
  const publicKey: PublicKeyCredentialRequestOptions = {
    challenge: join(sha256(join("tess/passkey", prefix, littleEndian(expires_us, 8), encodeAction(action)))),
    userVerification: "required",
    allowCredentials: allowed.map(descriptorOf),
    timeout: PROMPT_MS,
  };
  const { rawId, response } = (await navigator.credentials.get({ publicKey })) as PublicKeyCredential;
  const { authenticatorData, clientDataJSON, signature, userHandle } =
    response as AuthenticatorAssertionResponse;
  // A browser may leave it out if it was told which passkeys are allowed.
  const handle = userHandle?.byteLength ? new Uint8Array(userHandle) : undefined;
  if (handle && !equal(handle.subarray(0, prefix.length), prefix))
    throw new Error("this passkey is for another network or tenant");
  const approval = {
    by: new Uint8Array(rawId),
    expires_us,
    authenticator_data: new Uint8Array(authenticatorData),
    client_data: new Uint8Array(clientDataJSON),
    signature: new Uint8Array(signature),
  };
  return { approval, account: handle?.slice(prefix.length) };
}

function prefixOf({ network, tenant }: Tenancy): Uint8Array {
  return join(fromHex(network.id), littleEndian(tenant, 2));
}

function descriptorOf({ id }: Passkey): PublicKeyCredentialDescriptor {
  return { type: "public-key", id: join(id) };
}

function encodeAction(action: Action): Uint8Array {
  if ("SignIn" in action) return join([0], action.SignIn);
  return "Add" in action ? join([1], sized(action.Add.id), action.Add.key) : join([2], sized(action.Remove));
}
