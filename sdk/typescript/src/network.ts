import { fromHex } from "./bytes.ts";

/** The fields of `network.json` that a client needs. It is all that a client trusts: get it from the operator. */
export interface NetworkFile {
  id: string;
  /** Addresses in the form of a member's `api`. Gateways are not trusted, so an application may list its own. */
  gateways?: string[];
  /** Where else the holders of some seats may be, in added subnets too. `tess network-file` writes it. */
  other_addresses?: { node: { subnet: number; index: number }; api: string }[];
  subnets: { certifying: { key: string }; epoch?: number; members: { api: string; voting?: string }[] }[];
}

export interface CellId {
  subnet: number;
  tenant: number;
  number: number;
}

export function cellName({ subnet, tenant, number }: CellId): string {
  return `${subnet}.${tenant}.${number}`;
}

/** Reads `subnet.tenant.number`. */
export function parseCell(text: string): CellId {
  const [subnet, tenant, number] = /^(\d+)\.(\d+)\.(\d+)$/.exec(text)?.slice(1).map(Number) ?? [NaN];
  if (!(subnet < 2 ** 16 && tenant < 2 ** 16 && number < 2 ** 32)) {
    throw new RangeError(`"${text}" is not a cell's address, which looks like 0.1.7`);
  }
  return { subnet, tenant, number };
}

export function subnetOf(network: NetworkFile, subnet: number): NetworkFile["subnets"][number] {
  const found = network.subnets[subnet];
  if (!found) throw new RangeError(`this network has no subnet ${subnet}`);
  return found;
}

/** Where a member serves clients. Its `api` is `host:port`, or `https://host:port` if it is behind TLS. */
export function urlOf({ api }: { api: string }): string {
  if (api.includes("://") && !api.startsWith("https://"))
    throw new RangeError(`"${api}" is not an address. Write host:port, or https://host:port for TLS`);
  return (api.startsWith("https://") ? api : `http://${api}`).replace(/\/+$/, "");
}

export function idOf(network: NetworkFile): Uint8Array {
  return fromHex(network.id);
}

/** How many of a subnet's members may be faulty. */
export function faultsTolerated(members: number): number {
  return Math.floor((members - 1) / 3);
}
