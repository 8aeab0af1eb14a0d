// Issuing passes (docs/reference/api.md), for a tenant's own server.

import { fromHex, join, littleEndian } from "./bytes.ts";
import type { Tenancy } from "./passkeys.ts";

const DOMAIN = "tess/pass";

/** What comes before the 32 bytes of an Ed25519 secret key in PKCS #8 (RFC 8410). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

/** The pass lets `caller` call the tenant's cells in that span of block time, so start it a minute early. Times are in ms since 1970. */
export type IssuePass = (
  caller: Uint8Array,
  span: { fromMs: number; untilMs: number },
) => Promise<Uint8Array>;

/** It signs with WebCrypto, which leaves a server's one thread free. */
export async function passIssuer(secretKey: Uint8Array, { network, tenant }: Tenancy): Promise<IssuePass> {
  const key = await crypto.subtle.importKey(
    "pkcs8",
    join(fromHex(PKCS8_PREFIX), secretKey),
    "Ed25519",
    false,
    ["sign"],
  );
  const prefix = join([DOMAIN.length], DOMAIN, fromHex(network.id), littleEndian(tenant, 2));
  return async (caller, { fromMs, untilMs }) => {
    if (caller.length !== 32) throw new RangeError("a caller's key has 32 bytes");
    const timesUs = [fromMs, untilMs].map((ms) => Math.round(1000 * ms));
    if (!timesUs.every((us) => us >= 0 && us < 2 ** 64))
      throw new RangeError("a pass's times must be from 1970 on, and fit in 64 bits as microseconds");
    const span = join(...timesUs.map((us) => littleEndian(us, 8)));
    return join(span, new Uint8Array(await crypto.subtle.sign("Ed25519", key, join(prefix, caller, span))));
  };
}
