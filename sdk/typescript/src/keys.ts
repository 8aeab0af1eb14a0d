// Where things are in a subnet's state.

import { bigEndian, join, littleEndian } from "./bytes.ts";
import type { CellId } from "./network.ts";
import type { KeyRange } from "./witness.ts";

function underCell(cell: CellId, kind: number): Uint8Array {
  return join([2], bigEndian(cell.tenant, 2), bigEndian(cell.number, 4), [kind]);
}

export const FIRST_MEMBER_NUMBER = 2 ** 31;

export const keys = {
  row: (cell: CellId) => underCell(cell, 0),
  stored: (cell: CellId, key: Uint8Array | string = "") => join(underCell(cell, 1), key),
  nonce: (cell: CellId, sender: Uint8Array) => join(underCell(cell, 2), sender),
  logs: (cell: CellId) => underCell(cell, 3),
  module: (tenant: number, hash: Uint8Array) => join([1, 1], bigEndian(tenant, 2), hash),
  name: (tenant: number, name: string) => join([1, 2], bigEndian(tenant, 2), name),
  family: (tenant: number, family: string) => join([1, 0x12], bigEndian(tenant, 2), family),
  suspectedRestore: () => join([0, 18]),
  closedFamily: (tenant: number, family: string) =>
    join([6, 20, 2], littleEndian(tenant, 2), littleEndian(join(family).length, 4), family),
  member: (tenant: number, family: string, name: string) =>
    join([1, 0x13], bigEndian(tenant, 2), family, "/", name),
  retired: (cell: CellId) => join([1, 0x14], bigEndian(cell.tenant, 2), bigEndian(cell.number, 4)),
  nextMember: (tenant: number) => join([1, 0x15], bigEndian(tenant, 2)),
  timeGaps: () => join([0, 1]),
  forks: () => join([0, 2, 2]),
  /** Followed by a maker's index. */
  latestIncarnations: () => join([0, 2, 0]),
  epoch: () => join([6, 3]),
  addedSubnet: (subnet: number) => join([6, 6], bigEndian(subnet, 2)),
  usage: (tenant: number) => join([1, 0x20], bigEndian(tenant, 2)),
  trace: (tenant: number, call: Uint8Array) => join([1, 0x21], bigEndian(tenant, 2), [call[0] % 4, call[1]]),
};

export function only(key: Uint8Array): KeyRange {
  return { start: join(key), end: join(key, [0]) };
}

/** Every key that starts with `prefix`, which must have a byte other than `ff`. */
export function under(prefix: Uint8Array): KeyRange {
  const last = prefix.findLastIndex((byte) => byte !== 0xff);
  if (last < 0) throw new RangeError("no key comes after this prefix");
  return { start: join(prefix), end: join(prefix.subarray(0, last), [prefix[last] + 1]) };
}
