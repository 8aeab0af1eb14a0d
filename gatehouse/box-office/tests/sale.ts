// The example's event, on sale on four real nodes. The tests of one file share it.

import { join } from "node:path";
import { after } from "node:test";
import { scratch, TESS, tess } from "../../../sdk/typescript/tests/network.ts";
import { until } from "../drill/crowd.ts";
import { Organiser } from "../drill/organiser.ts";

export const organiser = await new Organiser({
  tess: TESS,
  dir: join(scratch, "network"),
  out: scratch,
}).open();
after(() => organiser.close());
organiser.edit({ opens: "2020-01-01 10:00:00", buyers_per_minute: 60_000 });

export async function openSale() {
  await organiser.run("deploy");
  await organiser.serve();
  await until("the draw", async () => read("draw"));
}

export const read = (...item: string[]) => JSON.parse(tess("read", "event-summer", ...item)).value;

/** What the provider knows an order's charge by. */
export const referenceOf = (buyer: number, order: number) =>
  `summer/${BigInt(read("reference_ids", `[${buyer},${order}]`)).toString(16)}`;

export const keyring = () => tess("sealing", "list").split("\n").filter(Boolean).sort();

export async function buyStanding(card: string, name: string, tickets = 1) {
  const { buyer, number } = await organiser.join(card, { name, email: "a@example.org" });
  const { cell } = buyer.session;
  await buyer.order(0, 1, 4599, Array(tickets).fill(null));
  await until(
    "the charge",
    async () => (await cell.read([cell.entry("orders", [number, 0])])).values[0]?.payment === "Paid",
  );
  return { buyer, number };
}
