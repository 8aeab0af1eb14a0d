// Rule `sources.added-subnets` of docs/client-policy.md: learning the subnets that the governors have added since the
// network file was made.

import { Reader } from "./borsh.ts";
import { toHex } from "./bytes.ts";
import type { Client, WaitOptions } from "./client.ts";
import { Unanswered } from "./errors.ts";
import { keys, only } from "./keys.ts";
import { readMembers } from "./members.ts";
import { subnetOf, type NetworkFile } from "./network.ts";
import type { Read } from "./reads.ts";

/** So many subnets are asked first, since some may be down. */
const SUBNETS_ASKED = 3;
const GROUP_KEY_BYTES = 96;

/** Resolves once the client's network has this subnet. It fails with a `RangeError` if every subnet certifies that there is none. */
export async function learnSubnet(client: Client, subnet: number, options: WaitOptions): Promise<void> {
  if (Number.isInteger(subnet)) await hasSubnet(client, subnet, options);
  subnetOf(client.network, subnet);
}

/** Learns the subnets up to this one. A subnet that missed an order lacks one, so `false` takes a fresh proof from each. */
export async function hasSubnet(
  client: Client,
  subnet: number,
  { signal }: WaitOptions = {},
): Promise<boolean> {
  const { subnets } = client.network;
  while (subnet >= subnets.length) {
    const next = subnets.length;
    const ask = async (known: number): Promise<Uint8Array | undefined> => {
      const read = await client.read(known, [only(keys.addedSubnet(next))], { signal, at: "anyAge" });
      const [row] = read.pages[0].entries;
      if (!row) requireFresh(read);
      return row?.value;
    };
    const others = [...subnets.keys()];
    const first = others.splice(0, SUBNETS_ASKED).map(ask);
    const row =
      (await Promise.race(first).catch(() => undefined)) ??
      (await firstFound([...first, ...others.map(ask)]));
    if (!row) return false;
    subnets[next] ??= readSubnet(new Reader(row));
  }
  return true;
}

/** For a result that cannot be marked as stale. */
export function requireFresh({ stamp, isStale }: Read): void {
  if (isStale) throw new Unanswered(stamp.subnet, "a state that is not the present one");
}

/** A subnet that does not answer might have what is sought, so its error stands unless another has it. */
export async function firstFound<T>(answers: Promise<T | undefined>[]): Promise<T | undefined> {
  try {
    return await Promise.any(answers.map(async (it) => (await it) ?? Promise.reject()));
  } catch {
    await Promise.all(answers);
    return undefined;
  }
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
