// The order in which a client tries gateways and replicas. See docs/design/client-policy.md.
//
// **`sources.primary`.** The client shuffles the list of gateways once, and each subnet's replicas likewise.
// A source that wins a hedge moves to the front of its list, and one that loses or is disconnected moves to
// the end. The *primary*, which gets every new request, is the first source that has an open connection.
// Gateways come before replicas, except for 30 s after a replica has won.
//
// A source that wins a read late gives its place to another that is open, and so a buyer leaves a slow
// gateway. A subscription moves to the primary after its next update.
//
// **`sources.small`.** A network that lists fewer than three gateways is small, so its replicas are ordinary
// sources, after the gateways. There, "three" in `sources.three`, `dials.budget` and `hedge.first` is 2f + 1
// for each subnet, if that is more. "Two" in `dials.two` is one less than that.
//
// **`end.timeout`.** Unless the application gives a limit, a request waits for 30 s, and 3.5 s more for each
// listed gateway beyond three. That is enough to give each its turn. A call has that long for its nonce
// (`nonce.read`), for its store, for its first verdict, and for its last. A read that checks a rejection at
// the end of the wait has 2 s more.

import type { Tier } from "./dials.ts";
import { Members, type ReadEpoch } from "./members.ts";
import { faultsTolerated, urlOf, type NetworkFile } from "./network.ts";

const GATEWAYS_ASKED = 3;
/** Rule `end.timeout`. */
const WAIT_MS = { least: 30_000, eachFurtherGateway: 3500 };
const REPLICA_PREFERRED_MS = 30_000;

/** A gateway, or a replica of `subnet`. */
export interface Source {
  url: string;
  subnet?: number;
}

export function isGateway(source: Source): boolean {
  return source.subnet === undefined;
}

/** The sources of one client, each list with the best first. */
export class Sources {
  readonly gateways: Source[];
  readonly members: Members;
  readonly #replicas: Source[][] = [];
  /** For each subnet, until when its replicas come before the gateways. */
  readonly #replicasFirstUntilMs: number[] = [];

  constructor(
    private readonly network: NetworkFile,
    readEpoch?: ReadEpoch,
  ) {
    this.members = new Members(network, readEpoch);
    this.gateways = shuffled((network.gateways ?? []).map((api) => ({ url: urlOf({ api }) })));
  }

  /** Rule `sources.small`. A network with so few gateways is small, and its replicas have room for its clients. */
  get isSmall(): boolean {
    return this.gateways.length < GATEWAYS_ASKED;
  }

  /** Rules `sources.replicas` and `sources.small`. */
  tierOf(source: Source): Tier {
    return this.isSmall || isGateway(source) ? "ordinary" : "lastResort";
  }

  /** Rules `sources.three` and `hedge.first`. How many sources a request can wait at. */
  width(subnet: number): number {
    return Math.max(GATEWAYS_ASKED, this.isSmall ? 2 * this.faults(subnet) + 1 : 0);
  }

  /** Rules `dials.budget` and `sources.small`. */
  get freeDials(): number {
    return this.isSmall ? this.width(0) * this.network.subnets.length : GATEWAYS_ASKED;
  }

  /** Rule `end.timeout`. How long a request waits unless its caller says otherwise. It is enough to give every gateway its turn. */
  get waitMs(): number {
    return WAIT_MS.least + WAIT_MS.eachFurtherGateway * Math.max(0, this.gateways.length - GATEWAYS_ASKED);
  }

  faults(subnet: number): number {
    return faultsTolerated(this.replicas(subnet).length);
  }

  replicas(subnet: number): Source[] {
    return (this.#replicas[subnet] ??= shuffled(this.members.seats(subnet)));
  }

  /** Rule `sources.primary`. Every source that can serve the subnet, best first. */
  of(subnet: number): Source[] {
    const areReplicasFirst = performance.now() < (this.#replicasFirstUntilMs[subnet] ?? 0);
    const replicas = this.replicas(subnet);
    return areReplicasFirst ? [...replicas, ...this.gateways] : [...this.gateways, ...replicas];
  }

  promote(source: Source, subnet: number): void {
    const list = this.#listOf(source);
    list.unshift(...list.splice(list.indexOf(source), 1));
    this.#replicasFirstUntilMs[subnet] = isGateway(source) ? 0 : performance.now() + REPLICA_PREFERRED_MS;
  }

  demote(source: Source): void {
    const list = this.#listOf(source);
    list.push(...list.splice(list.indexOf(source), 1));
  }

  /** Whether these are as many as the client can hope to hear from: three gateways, or f + 1 replicas. */
  areEnough(subnet: number, sources: Iterable<Source>, gatewaysMin = GATEWAYS_ASKED): boolean {
    const all = [...sources];
    const gateways = all.filter(isGateway).length;
    return gateways >= gatewaysMin || all.length - gateways > this.faults(subnet);
  }

  #listOf({ subnet }: Source): Source[] {
    return subnet === undefined ? this.gateways : this.replicas(subnet);
  }
}

function shuffled<T>(items: T[]): T[] {
  const keyed = items.map((item) => ({ item, key: Math.random() }));
  return keyed.sort((a, b) => a.key - b.key).map(({ item }) => item);
}
