// What the console knows of one subnet. Each status is only a node's own word, so figures are medians.

import { faultsTolerated, urlOf, type CellId, type Client } from "@tessellate/client";
import { readDirectory, type Directory, type Member, type Order } from "./directory.ts";

const SILENT_AFTER_MS = 3000;
/** A node that is this far behind the median is called lagging. */
const LAG_HEIGHTS = 30;
const STALLED_AFTER_MS = 6000;
export const SAMPLES_KEPT = 60;

/** `GET /v1/status`, as `docs/openapi.yaml` describes it. */
export interface Status {
  phase: "serving" | "behind" | "syncing";
  notarized: number;
  finalized: number;
  executed: number;
  certificate: { header: { height: number; time: number } } | null;
  rounds: Round[];
  backlogs: [number, number][];
  busiest: [CellId, number][];
  liars: number[];
  metrics: [string, number][];
}

export interface Round {
  height: number;
  ranking: number[];
  proposed: number[];
  winner: number | null;
  time: number;
}

export type Health = Status["phase"] | "lagging" | "lying" | "down" | "unknown";

export interface Node {
  index: number;
  member: Member;
  /** `null` if it did not answer, and missing until it has been asked. */
  status?: Status | null;
  /** How fast each of its metrics rose between its last two answers, a second. */
  rates: Map<string, number>;
}

/** The subnet's figures at one moment. All are missing if no node serves, and a wait is if no call was answered. */
export interface Sample {
  calls?: number;
  reads?: number;
  blocks?: number;
  waitMs?: number;
}

export class Subnet {
  readonly nodes: Node[];
  readonly quorum: number;
  /** Oldest first. */
  readonly samples: Sample[] = [];
  /** Missing until it has been read. */
  directory?: Directory;
  #advanced = { height: 0, atMs: performance.now(), hasRisen: false };

  constructor(
    readonly index: number,
    members: Member[],
  ) {
    this.nodes = members.map((member, index) => ({ index, member, rates: new Map() }));
    this.quorum = members.length - faultsTolerated(members.length);
  }

  /** Asks each node for its status, for ever. A silent one holds up no other. */
  follow(pauseMs: () => number): void {
    this.nodes.forEach(async (node) => {
      for (let lastMs = 0; ; await new Promise((wake) => setTimeout(wake, pauseMs()))) {
        const [before, status] = [node.status, await statusOf(urlOf(node.member))];
        node.rates =
          before && status ? ratesOf(before, status, (performance.now() - lastMs) / 1000) : new Map();
        [node.status, lastMs] = [status, performance.now()];
      }
    });
  }

  /** Keeps what was last proved if the subnet cannot be read. A member that stays keeps its address in the network file. */
  async readDirectory(client: Client): Promise<void> {
    this.directory = await readDirectory(client, this.index).catch(() => this.directory);
    this.directory?.members?.forEach((member, seat) => {
      if (!this.holdsSeat(member, seat)) this.nodes[seat].member = member;
    });
  }

  holdsSeat({ voting }: Member, seat: number): boolean {
    return this.nodes[seat].member.voting?.toLowerCase() === voting;
  }

  /** The members that stay, and do not say that they are ready for the order. */
  yetToAct(order: Order): Node[] {
    return this.nodes.filter((node) =>
      "roster" in order
        ? this.holdsSeat(order.roster[node.index], node.index) &&
          !metric(node, `tess_shares_for{epoch="${order.epoch}"}`)
        : !metric(node, `tess_release_staged{version="${order.version}"}`) &&
          metric(node, "tess_protocol_version") !== order.version,
    );
  }

  sample(): void {
    const serving = this.nodes.filter((node) => node.status?.phase === "serving");
    const rates = (name: string) => serving.map((node) => node.rates.get(name) ?? 0);
    const total = (name: string) => rates(name).reduce((sum, rate) => sum + rate, 0);
    const waits = total("tess_call_wait_microseconds_count");
    this.samples.push({
      // Every node runs every call, but each serves its own reads and its own waiting clients.
      calls: median(rates("tess_calls_answered_total")),
      blocks: median(rates("finalized")),
      reads: serving.length ? total("tess_reads_total") : undefined,
      waitMs: waits > 0 ? total("tess_call_wait_microseconds_sum") / waits / 1000 : undefined,
    });
    this.samples.splice(0, this.samples.length - SAMPLES_KEPT);
    const height = this.height("finalized") ?? 0;
    if (height > this.#advanced.height)
      this.#advanced = { height, atMs: performance.now(), hasRisen: this.#advanced.height > 0 };
  }

  /** For when the silence may have been this browser's. */
  forgetSilence(): void {
    for (const node of this.nodes) node.status ??= undefined;
    this.#advanced = { ...this.#advanced, atMs: performance.now(), hasRisen: false };
  }

  /** The first height that the page hears is no progress. */
  get progress(): "unknown" | "stalled" | "finalizing" {
    if (performance.now() - this.#advanced.atMs > STALLED_AFTER_MS) return "stalled";
    const serving = this.nodes.filter((node) => node.status?.phase === "serving").length;
    return this.#advanced.hasRisen && serving >= this.quorum ? "finalizing" : "unknown";
  }

  /** Missing if no node answers. */
  height(which: "notarized" | "finalized"): number | undefined {
    return median(this.nodes.flatMap(({ status }) => (status ? [status[which]] : [])));
  }

  /** The node in the middle by height, whose view of rounds, streams and cells is shown. */
  get witness(): Node | undefined {
    const height = this.height("finalized");
    return this.nodes.find(({ status }) => status && status.finalized === height);
  }

  health({ index, status }: Node): Health {
    // One accuser could be the liar itself.
    const accusers = this.nodes.filter((other) => other.status?.liars.includes(index)).length;
    if (accusers > this.nodes.length - this.quorum) return "lying";
    if (!status) return status === null ? "down" : "unknown";
    return status.phase === "serving" && status.finalized + LAG_HEIGHTS < this.height("finalized")!
      ? "lagging"
      : status.phase;
  }
}

export function metric({ status }: Node, name: string): number | undefined {
  return new Map(status?.metrics).get(name);
}

async function statusOf(address: string): Promise<Status | null> {
  try {
    const response = await fetch(`${address}/v1/status`, {
      signal: AbortSignal.timeout(SILENT_AFTER_MS),
    });
    const status: Status = await response.json();
    const { rounds, backlogs, busiest, liars, metrics } = status;
    return [rounds, backlogs, busiest, liars, metrics, ...metrics].every(Array.isArray) ? status : null;
  } catch {
    return null;
  }
}

function ratesOf(before: Status, after: Status, seconds: number): Map<string, number> {
  const [old, now] = [before, after].map(
    (status) => new Map([...status.metrics, ["finalized", status.finalized]]),
  );
  return new Map(
    [...now].map(([name, count]) => [name, Math.max(0, count - (old.get(name) ?? 0)) / seconds]),
  );
}

function median(values: number[]): number | undefined {
  return values.toSorted((a, b) => a - b)[values.length >> 1];
}
