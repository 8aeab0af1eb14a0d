// What the drill `crowd` is given, and what its processes tell each other.

import type { Welcome } from "../../shared/session.ts";

export interface Plan {
  pages: number;
  /** Processes that play them. */
  players: number;
  servers: number;
  buyers_per_minute: number;
  /** How long the pages wait before the opening, and for how long turns are then played. */
  waiting_s: number;
  selling_s: number;
}

/** One player's part. */
export interface Part {
  plan: Plan;
  first: number;
  count: number;
  welcome: Welcome;
  /** The balancer's origin, and those of the servers behind it. */
  site: string;
  servers: string[];
}

export interface Played {
  /** For each page, from the draw until it had verified that. */
  drawMs: number[];
  /** For each whose turn came, from Pay until its order was certified, and until it was paid. */
  orderMs: number[];
  paidMs: number[];
  proofBytes: number;
}
