// Reads a section's pages of seats, which `gatehouse/cells/section/src/page.rs` writes.

import { Reader, toHex } from "@tessellate/client";

const PAGE_SEATS = 512;

/** Why a seat is not free. `holder` is the first half of a key, in hex. A hold may have lapsed. */
export type Claim = { holder: string; untilUs: number } | { user: number };

export function readChart(pages: [number, Uint8Array][]): Map<number, Claim> {
  const claims = new Map<number, Claim>();
  for (const [page, bytes] of pages) {
    const reader = new Reader(bytes);
    for (let holds = reader.u16(); reader.left > 0; holds--) {
      const run = reader.u16();
      const claim =
        holds > 0 ? { holder: toHex(reader.take(16)), untilUs: reader.u64() } : { user: reader.u32() };
      const first = page * PAGE_SEATS + (run % PAGE_SEATS);
      for (let further = 0; further <= run / PAGE_SEATS; further++) claims.set(first + further, claim);
    }
  }
  return claims;
}
