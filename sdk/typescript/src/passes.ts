// Issuing passes (docs/api.md), for a tenant's own server.

import { ed25519 } from "@noble/curves/ed25519.js";
import { fromHex, join, littleEndian } from "./bytes.ts";
import type { Tenancy } from "./passkeys.ts";

const DOMAIN = "tess/pass";

/** The pass lets `caller` call the tenant's cells in that span of block time, so start it a minute early. Times are in ms since 1970. */
export function issuePass(
  issuerSecretKey: Uint8Array,
  { network, tenant }: Tenancy,
  caller: Uint8Array,
  { fromMs, untilMs }: { fromMs: number; untilMs: number },
): Uint8Array {
  if (caller.length !== 32) throw new RangeError("a caller's key has 32 bytes");
  const span = join(...[fromMs, untilMs].map((ms) => littleEndian(Math.round(1000 * ms), 8)));
  const signed = join([DOMAIN.length], DOMAIN, fromHex(network.id), littleEndian(tenant, 2), caller, span);
  return join(span, ed25519.sign(signed, issuerSecretKey));
}
