// **`sources.members`.** Following a subnet's members as the governors replace them.
//
// While replicas answer it, the client reads their subnet's present members from the directory every minute,
// or every 10 s if one has failed. A newcomer's address takes the place of its seat's. A member of the
// network file whose address differs in the directory is tried at both, in turn.
//
// Any number of leavers may lie, so the Rust client needs a fresh proof of the members (`fresh.asked`). If it
// gets none, it asks every replica that it knows, and asks a leaver for the members at its last height.
//
// The TypeScript client asks each replica or leaver in turn if that read fails, if the client has no
// estimate, or if the estimate or the device's date makes the read over a minute old. It does so at most once
// in ten minutes, or every 10 s while a small network gives no answer. If a larger network gives none, these
// dials wait for `dials.budget`.

import { Reader } from "./borsh.ts";
import { toHex } from "./bytes.ts";
import { subnetOf, urlOf, type NetworkFile } from "./network.ts";
import type { Source } from "./sources.ts";

const LOOK_EVERY_MS = { afterAFailure: 10_000, otherwise: 60_000 };

/** Reads the certified row of a subnet's present epoch, if it has one. */
export type ReadEpoch = (subnet: number) => Promise<Uint8Array | undefined>;

/** Keeps each seat's source at the address of the member who has that seat. */
export class Members {
  readonly #seats: Source[][] = [];
  /** A member of the network file may be at the file's addresses or at the directory's. These are the ones that are not in use. */
  readonly #otherUrls = new Map<Source, string[]>();
  /** The subnets in which a replica has failed since the last look. */
  readonly #doubted = new Set<number>();
  readonly #lookedMs: number[] = [];
  /** By subnet, the latest epoch that has been read. A leaver may show an earlier one. */
  readonly #epochs: number[] = [];

  constructor(
    private readonly network: NetworkFile,
    private readonly readEpoch?: ReadEpoch,
  ) {}

  seats(subnet: number): Source[] {
    const { members } = subnetOf(this.network, subnet);
    return (this.#seats[subnet] ??= members.map((member, index) => {
      const others = this.network.other_addresses?.filter(
        ({ node }) => node.subnet === subnet && node.index === index,
      );
      const [url, ...rest] = new Set([...(others ?? []), member].map(urlOf));
      const source = { url, subnet };
      this.#otherUrls.set(source, rest);
      return source;
    }));
  }

  /** Whether the seat's member is known not to be at this address any longer. */
  hasLeft(source: Source, url: string): boolean {
    return url !== source.url && !this.#otherUrls.get(source)?.includes(url);
  }

  noteFailure(source: Source): void {
    if (source.subnet !== undefined) this.#doubted.add(source.subnet);
    const [other, ...rest] = this.#otherUrls.get(source) ?? [];
    if (!other) return;
    this.#otherUrls.set(source, [...rest, source.url]);
    source.url = other;
  }

  /** It looks only when a replica has just answered, so that looking needs no dial. */
  noteAnswer({ subnet }: Source): void {
    if (subnet === undefined) return;
    const lookedMs = (this.#lookedMs[subnet] ??= performance.now() - LOOK_EVERY_MS.afterAFailure);
    if (
      performance.now() <
      lookedMs + LOOK_EVERY_MS[this.#doubted.has(subnet) ? "afterAFailure" : "otherwise"]
    )
      return;
    this.#doubted.delete(subnet);
    this.#lookedMs[subnet] = performance.now();
    Promise.resolve(subnet)
      .then((it) => this.readEpoch?.(it))
      .then((row) => row && this.#adopt(subnet, row))
      .catch(() => this.#doubted.add(subnet));
  }

  #adopt(subnet: number, row: Uint8Array): void {
    const { members: listed, epoch: listedEpoch = 0 } = subnetOf(this.network, subnet);
    const epoch = new Reader(row).u32();
    if (epoch < (this.#epochs[subnet] ?? listedEpoch)) return;
    this.#epochs[subnet] = epoch;
    for (const [seat, member] of membersIn(row).entries()) {
      const [source, url] = [this.seats(subnet)[seat], urlOf(member)];
      if (listed[seat].voting?.toLowerCase() !== member.voting) {
        this.#otherUrls.delete(source);
        source.url = url;
      } else if (this.hasLeft(source, url))
        this.#otherUrls.set(source, [url, ...(this.#otherUrls.get(source) ?? [])]);
    }
  }
}

/** There are none while the members are still those of the founding. */
function membersIn(row: Uint8Array): { voting: string; api: string }[] {
  const reader = new Reader(row);
  const [_epoch, _version] = [reader.u32(), reader.u16()];
  return reader.bool() ? readMembers(reader) : [];
}

export function readMembers(reader: Reader): { name: string; voting: string; api: string }[] {
  return reader.list(() => {
    const [name, voting, _link, _peer] = [reader.string(), reader.take(32), reader.take(32), reader.string()];
    return { name, voting: toHex(voting), api: reader.string() };
  });
}
