// Rule `sources.added-subnets` of docs/client-policy.md: learning the subnets that the governors have added since the
// network file was made.

import { Reader } from "./borsh.ts";
import { toHex } from "./bytes.ts";
import type { Client, WaitOptions } from "./client.ts";
import { keys, only } from "./keys.ts";
import { readMembers } from "./members.ts";
import { subnetOf, type NetworkFile } from "./network.ts";

/** So many subnets are asked at once, since some may be down. */
const SUBNETS_ASKED = 3;
const GROUP_KEY_BYTES = 96;

/** Resolves once the client's network has this subnet. It fails with a `RangeError` if a subnet that it knows certifies that there is none. */
export async function learnSubnet(client: Client, subnet: number, { signal }: WaitOptions): Promise<void> {
  const { subnets } = client.network;
  while (Number.isInteger(subnet) && subnet >= subnets.length) {
    const next = subnets.length;
    const ask = (_: unknown, known: number) =>
      client.read(known, [only(keys.addedSubnet(next))], { signal, at: "anyAge" });
    const [row] = (await Promise.race(subnets.slice(0, SUBNETS_ASKED).map(ask))).pages[0].entries;
    if (!row) break;
    subnets[next] ??= readSubnet(new Reader(row.value));
  }
  subnetOf(client.network, subnet);
}

function readSubnet(reader: Reader): NetworkFile["subnets"][number] {
  const group = () => {
    const [key, _threshold] = [reader.take(GROUP_KEY_BYTES), reader.u64()];
    reader.list(() => reader.take(GROUP_KEY_BYTES));
    return { key: toHex(key) };
  };
  const [members, _beacon, certifying] = [readMembers(reader), group(), group()];
  return { members, certifying };
}
