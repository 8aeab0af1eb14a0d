// **`sources.added-subnets`.** Learning the subnets that the governors have added since the
// network file was made.
//
// For a subnet that the network file lacks, the client takes the key and members from the first known subnet
// that certifies them. It never replaces a key. It also tries the file's `other_addresses` for each seat,
// until it knows that the seat has changed hands.

import { Reader } from "./borsh.ts";
import { toHex } from "./bytes.ts";
import type { Client, ReadOptions, WaitOptions } from "./client.ts";
import { Unanswered } from "./errors.ts";
import { keys, only } from "./keys.ts";
import { readMembers } from "./members.ts";
import { subnetOf, type NetworkFile } from "./network.ts";
import type { Stamp } from "./proof.ts";

/** So many subnets are asked first, since some may be down. */
const SUBNETS_ASKED = 3;
const STALE_TRIES = 8;
const STALE_PAUSE_MS = 500;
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
    const ask = async (known: number) =>
      (await readRows(client, known, [keys.addedSubnet(next)], { signal, at: "anyAge" })).rows[0];
    const others = [...subnets.keys()];
    const first = others.splice(0, SUBNETS_ASKED).map(ask);
    const row =
      (await Promise.race(first).catch(() => undefined)) ??
      (await firstFound([...first, ...others.map(ask)]));
    if (!row) return false;
    subnets[next] ??= readSubnet(row);
  }
  return true;
}

/**
 * Reads rows by their keys. A missing row cannot be marked as stale, so that takes a fresh proof, or fails with `Unanswered`.
 * With `mustBeFresh`, so does a row that is there.
 */
export async function readRows(
  client: Client,
  subnet: number,
  rowKeys: Uint8Array[],
  { signal, at, mustBeFresh }: ReadOptions & { mustBeFresh?: boolean } = {},
): Promise<{ stamp: Stamp; rows: (Reader | undefined)[] }> {
  for (let tries = 1; ; tries++) {
    const options: ReadOptions = { signal, at, needs: tries === 1 ? "nothing" : "time" };
    const { stamp, isStale, pages } = await client.read(subnet, rowKeys.map(only), options);
    const rows = pages.map(({ entries: [entry] }) => entry && new Reader(entry.value));
    if (!isStale || (rows.every(Boolean) && !mustBeFresh)) return { stamp, rows };
    // Such a read has had its whole wait for the time already.
    const isUnjudged = (tries > 1 || at !== "anyAge") && client.lacksTime(subnet);
    if (tries === STALE_TRIES || isUnjudged)
      throw new Unanswered(subnet, "a state that may not be the present one");
    await new Promise((resolve) => setTimeout(resolve, STALE_PAUSE_MS));
  }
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
