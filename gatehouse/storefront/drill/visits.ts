// Plays buyers for `cargo xtask drill browsers`, with the shipped client. The same code runs in Node.js and in a page.

import {
  Cell,
  Client,
  fromHex,
  keys,
  parseCell,
  under,
  type NetworkFile,
  type Stamp,
  type Trouble,
} from "@tessellate/client";
import { Section } from "../src/cells/section.ts";
import { Wallet } from "../src/cells/wallet.ts";
import { readChart } from "../src/chart.ts";
import { sendOrder, type Order } from "../src/orders.ts";
import { Venue, type ShopFile } from "../src/venue.ts";

const STALE_TRIES_MAX = 30;

/** `testing/drills/src/browsers/plan.rs` writes this. */
export interface Plan {
  network: NetworkFile;
  shop: ShopFile;
  /** A cell, of whose store the slow clients read this many rows. */
  map: { cell: string; rows: number };
  visits: Visit[];
}

/** One buyer, who arrives with a new key and a new client when the first event is due. */
export interface Visit {
  user: number;
  secret_key: string;
  events: Event[];
  slow_gateways: string[] | null;
  map_at_ms: number | null;
}

type Event = { at_ms: number } & (
  | { op: "look"; section: number }
  | { op: "tickets" }
  | { op: "topup"; amount: number }
  | Exclude<Order, { op: "topup" }>
);

/** Times are since the start of the sale. An event with no answer has an `error`. */
export interface Timing {
  user: number;
  op: Event["op"];
  is_slow: boolean;
  due_ms: number;
  verified_ms?: number;
  subnet?: number;
  /** Of a read's certificate, or of a call's verdict. */
  height?: number;
  error?: string;
}

export interface Results {
  timings: Timing[];
  maps: { wait_ms: number; bytes: number; error?: string }[];
  troubles: (Trouble & { user: number; at_ms: number })[];
  /** The longest that a page's own thread was busy at a stretch, or 0 if never for 50 ms. */
  longest_task_ms?: number;
  /** How much of the time a Node.js process kept its one thread busy. */
  busy_percent?: number;
}

export async function play({ network, shop, map, visits }: Plan, startUnixMs: number): Promise<Results> {
  const venue = new Venue(shop);
  const startMs = performance.now() + startUnixMs - Date.now();
  const nowMs = () => performance.now() - startMs;
  const until = (atMs: number) => new Promise((wake) => setTimeout(wake, atMs - nowMs()));
  const results: Results = { timings: [], maps: [], troubles: [] };

  const visit = async ({ user, secret_key, events, slow_gateways, map_at_ms }: Visit) => {
    await until(events[0].at_ms);
    const client = new Client(
      { ...network, gateways: slow_gateways ?? network.gateways },
      {
        secretKey: fromHex(secret_key),
        isNewKey: true,
        // The shop is on this machine, so its time is this machine's.
        trustedTimeMs: Date.now(),
        onTrouble: (trouble) => results.troubles.push({ ...trouble, user, at_ms: nowMs() }),
      },
    );
    const time = async (event: Event, index: number) => {
      if (index > 0) await until(event.at_ms);
      const timing: Timing = { user, op: event.op, is_slow: slow_gateways !== null, due_ms: event.at_ms };
      try {
        const { subnet, height } = await perform(client, venue, user, event);
        results.timings.push({ ...timing, verified_ms: nowMs(), subnet, height });
      } catch (error) {
        results.timings.push({ ...timing, error: String(error) });
      }
    };
    const timeMap = async (dueMs: number) => {
      await until(dueMs);
      const read = await readMap(client, map).then(
        (bytes) => ({ bytes }),
        (error) => ({ bytes: 0, error: String(error) }),
      );
      results.maps.push({ ...read, wait_ms: nowMs() - dueMs });
    };
    await Promise.all([...events.map(time), map_at_ms !== null && timeMap(map_at_ms)]);
    client.disconnect();
  };
  await Promise.all(visits.map(visit));
  return results;
}

/** Returns how many bytes it had. */
async function readMap(client: Client, map: Plan["map"]): Promise<number> {
  const cell = parseCell(map.cell);
  const { ranges } = await current(() =>
    client.readCell(cell, [{ ...under(keys.stored(cell, "")), limit: map.rows }]),
  );
  return ranges[0].reduce((sum, { value }) => sum + value.length, 0);
}

/** A state that is marked as stale is no answer, so the buyer asks again while the clock runs. */
async function current<T extends { isStale: boolean }>(read: () => Promise<T>): Promise<T> {
  for (let tries = 0; tries < STALE_TRIES_MAX; tries++) {
    const answer = await read();
    if (!answer.isStale) return answer;
    await new Promise((wake) => setTimeout(wake, 1000));
  }
  throw new Error("every answer was stale");
}

async function perform(client: Client, venue: Venue, user: number, event: Event): Promise<Stamp> {
  if (event.op === "look") {
    const section = new Cell(client, venue.section(event.section), Section, venue.options.section);
    const { values, stamp } = await current(() => section.read([section.map("chart")]));
    readChart(values[0]);
    return stamp;
  }
  if (event.op === "tickets") {
    const wallet = new Cell(client, venue.walletOf(user), Wallet, venue.options.wallet);
    return (await current(() => wallet.read([wallet.entry("accounts", user)]))).stamp;
  }
  const order = event.op === "topup" ? { ...event, amount: BigInt(event.amount) } : event;
  const answer = await sendOrder(client, venue, user, order);
  if (answer.kind === "failed") throw new Error(`the call failed: ${answer.failure}`);
  return answer.given;
}
