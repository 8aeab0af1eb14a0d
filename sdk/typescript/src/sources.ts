// Which gateway or replica to ask. The numbered rules are those of docs/client-policy.md.

import { faultsTolerated, subnetOf, urlOf, type NetworkFile } from "./network.ts";

const GATEWAYS_PER_HEDGE = 2;
const GATEWAYS_TRIED_MAX = 7;
const REPLICA_PRIMARY_MS = 30_000;

/** A gateway, or a replica of `subnet`. */
export interface Source {
  url: string;
  subnet?: number;
}

/** The sources of one client, each list with the best first. The first of a list is its primary. */
export class Sources {
  readonly #gateways: Source[];
  readonly #replicas: Source[][] = [];
  /** For each subnet, until when its replicas come before the gateways. */
  readonly #directUntilMs: number[] = [];

  constructor(private readonly network: NetworkFile) {
    this.#gateways = shuffled((network.gateways ?? []).map((api) => ({ url: urlOf({ api }) })));
  }

  /** Rule C3. */
  primary(subnet: number): Source {
    return (this.#isDirect(subnet) ? this.#replicasOf(subnet) : this.#gateways)[0];
  }

  isPrimary(source: Source): boolean {
    return source === (source.subnet === undefined ? this.#gateways[0] : this.primary(source.subnet));
  }

  /** Rule C4. */
  promote(source: Source, subnet: number): void {
    const list = this.#listOf(source);
    list.unshift(...list.splice(list.indexOf(source), 1));
    this.#directUntilMs[subnet] = source.subnet === undefined ? 0 : performance.now() + REPLICA_PRIMARY_MS;
  }

  /** Rule C2. */
  demote(source: Source): void {
    const list = this.#listOf(source);
    list.push(...list.splice(list.indexOf(source), 1));
  }

  /** Rule H6. The gateways that a request has yet to try, or else the replicas, best first. */
  untried(subnet: number, tried: Set<Source>): Source[] {
    const isNew = (source: Source) => !tried.has(source);
    const [gateways, replicas] = [this.#gateways.filter(isNew), this.#replicasOf(subnet).filter(isNew)];
    if (this.#gateways.length - gateways.length >= GATEWAYS_TRIED_MAX) return replicas;
    const [first, second] = this.#isDirect(subnet) ? [replicas, gateways] : [gateways, replicas];
    return first.length > 0 ? first : second;
  }

  /** Rules H2, H6 and F4. How many sources of this one's kind a hedge goes to. */
  hedgeWidth({ subnet }: Source, isComparing: boolean): number {
    if (subnet === undefined) return GATEWAYS_PER_HEDGE;
    return Math.max(1, (isComparing ? 2 : 1) * this.#faults(subnet));
  }

  /**
   * Whether these sources can be taken to include an honest one: f + 1 replicas, or three gateways. Two gateways are
   * enough if there is no third, or if it `isLate`.
   */
  includeHonest(subnet: number, sources: Iterable<Source>, isLate = false): boolean {
    const all = [...sources];
    const gateways = all.filter((source) => source.subnet === undefined).length;
    return (
      gateways >= (isLate || this.#gateways.length < 3 ? 2 : 3) ||
      all.length - gateways > this.#faults(subnet)
    );
  }

  #isDirect(subnet: number): boolean {
    return this.#gateways.length === 0 || performance.now() < (this.#directUntilMs[subnet] ?? 0);
  }

  #faults(subnet: number): number {
    return faultsTolerated(this.#replicasOf(subnet).length);
  }

  #listOf({ subnet }: Source): Source[] {
    return subnet === undefined ? this.#gateways : this.#replicasOf(subnet);
  }

  #replicasOf(subnet: number): Source[] {
    const { members } = subnetOf(this.network, subnet);
    return (this.#replicas[subnet] ??= shuffled(members.map((member) => ({ url: urlOf(member), subnet }))));
  }
}

function shuffled<T>(items: T[]): T[] {
  const keyed = items.map((item) => ({ item, key: Math.random() }));
  return keyed.sort((a, b) => a.key - b.key).map(({ item }) => item);
}
