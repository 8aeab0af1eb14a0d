// What a subnet's directory says of its members and its next epoch, by a certified read.

import { keys, only, Reader, readMembers, type Client, type NetworkFile } from "@tessellate/client";

/** The rows are listed in docs/reference/orders.md. */
const [ACTIVATED_KEY, ORDER_KEY] = [Uint8Array.of(6, 4), Uint8Array.of(6, 5)];
const READ_MS = 5000;

export type Member = NetworkFile["subnets"][number]["members"][number] & { name?: string };

/** An order that the subnet has taken, and that no governor has activated. It begins the epoch of its own number. */
export type Order = { epoch: number } & ({ roster: Member[] } | { version: number });

export interface Directory {
  epoch: number;
  /** Missing while they are those of the network file. */
  members?: Member[];
  order?: Order;
  /** The next epoch, from its activation until the handover. */
  activated?: number;
}

export async function readDirectory(client: Client, subnet: number): Promise<Directory> {
  const ranges = [keys.epoch(), ORDER_KEY, ACTIVATED_KEY].map(only);
  const { pages } = await client.read(subnet, ranges, { signal: AbortSignal.timeout(READ_MS) });
  if (pages.some((page) => page.resume && !page.entries.length)) throw new Error("the answer was cut short");
  const [present, order, activated] = pages.map(({ entries }) =>
    entries.length ? new Reader(entries[0].value) : undefined,
  );
  const [epoch = 0, _version] = [present?.u32(), present?.u16()];
  return {
    epoch,
    members: present?.bool() ? readMembers(present) : undefined,
    order: order && readOrder(order),
    activated: activated?.u32(),
  };
}

function readOrder(reader: Reader): Order {
  const [epoch, isVersion] = [reader.u32(), reader.bool()];
  return isVersion ? { epoch, version: reader.u16() } : { epoch, roster: readMembers(reader) };
}

/** Whether the governors have added this subnet. If so, the client's network has it from now on. */
export function isAdded(client: Client, subnet: number): Promise<boolean> {
  return readDirectory(client, subnet)
    .catch(() => {})
    .then(() => subnet < client.network.subnets.length);
}
