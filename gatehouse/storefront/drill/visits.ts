// Plays buyers for `cargo xtask drill browsers`, with the shipped client. The same code runs in Node.js and in a page.

import { Cell, Client, fromHex, type NetworkFile, type Stamp, type Trouble } from "@tessellate/client";
import { Section } from "../src/cells/section.ts";
import { Wallet } from "../src/cells/wallet.ts";
import { readChart } from "../src/chart.ts";
import { sendOrder, type Order } from "../src/orders.ts";
import { Venue, type ShopFile } from "../src/venue.ts";

/** `gatehouse/drills/src/browsers/plan.rs` writes this. */
export interface Plan {
  network: NetworkFile;
  shop: ShopFile;
  visits: Visit[];
}

/** One buyer, who arrives with a new key and a new client when the first event is due. */
export interface Visit {
  user: number;
  secret_key: string;
  events: Event[];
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
  due_ms: number;
  verified_ms?: number;
  subnet?: number;
  /** Of a read's certificate, or of a call's verdict. */
  height?: number;
  error?: string;
}

export interface Results {
  timings: Timing[];
  troubles: (Trouble & { user: number; at_ms: number })[];
  /** The longest that a page's own thread was busy at a stretch, or 0 if never for 50 ms. */
  longest_task_ms?: number;
  /** How much of the time a Node.js process kept its one thread busy. */
  busy_percent?: number;
}

export async function play({ network, shop, visits }: Plan, startUnixMs: number): Promise<Results> {
  const venue = new Venue(shop);
  const startMs = performance.now() + startUnixMs - Date.now();
  const nowMs = () => performance.now() - startMs;
  const until = (atMs: number) => new Promise((wake) => setTimeout(wake, atMs - nowMs()));
  const results: Results = { timings: [], troubles: [] };

  const visit = async ({ user, secret_key, events }: Visit) => {
    await until(events[0].at_ms);
    const client = new Client(network, {
      secretKey: fromHex(secret_key),
      isNewKey: true,
      // The shop is on this machine, so its time is this machine's.
      trustedTimeMs: Date.now(),
      onTrouble: (trouble) => results.troubles.push({ ...trouble, user, at_ms: nowMs() }),
    });
    const time = async (event: Event, index: number) => {
      if (index > 0) await until(event.at_ms);
      const timing: Timing = { user, op: event.op, due_ms: event.at_ms };
      try {
        const { subnet, height } = await perform(client, venue, user, event);
        results.timings.push({ ...timing, verified_ms: nowMs(), subnet, height });
      } catch (error) {
        results.timings.push({ ...timing, error: String(error) });
      }
    };
    await Promise.all(events.map(time));
    client.disconnect();
  };
  await Promise.all(visits.map(visit));
  return results;
}

async function perform(client: Client, venue: Venue, user: number, event: Event): Promise<Stamp> {
  if (event.op === "look") {
    const section = new Cell(client, venue.section(event.section), Section);
    const { values, stamp } = await section.read([section.map("chart")]);
    readChart(values[0]);
    return stamp;
  }
  if (event.op === "tickets") {
    const wallet = new Cell(client, venue.walletOf(user), Wallet);
    return (await wallet.read([wallet.entry("accounts", user)])).stamp;
  }
  const order = event.op === "topup" ? { ...event, amount: BigInt(event.amount) } : event;
  const answer = await sendOrder(client, venue, user, order);
  if (answer.kind === "failed") throw new Error(`the call failed: ${answer.failure}`);
  return answer.given;
}
