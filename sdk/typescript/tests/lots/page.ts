// A page with one key, whose sellers race other pages' for names, and bid on and close the lots that they get.

import { Cell, Client, fromHex, interfaceOf, type CellId, type NetworkFile } from "@tessellate/client";

export interface Plan {
  network: NetworkFile;
  /** Those of the house and of a lot, in hex. */
  modules: [string, string];
  lots: number;
  sellers: number;
}

export interface Tally {
  closed: string[];
  taken: number;
  full: number;
}

const HOUSE: CellId = { subnet: 0, tenant: 1, number: 1 };

function expect(holds: boolean, otherwise: string): asserts holds {
  if (!holds) throw new Error(otherwise);
}

/** Plays this page's part of the plan, as one of so many `pages`. */
export async function sell({ network, modules, lots, sellers }: Plan, pages: number): Promise<Tally> {
  const [ofHouse, ofLot] = modules.map((module) => interfaceOf(fromHex(module)));
  const client = new Client(network);
  const house = new Cell(client, HOUSE, ofHouse);
  const tally: Tally = { closed: [], taken: 0, full: 0 };

  async function sellOne(name: string, amount: number): Promise<void> {
    const patient = { signal: AbortSignal.timeout(180_000) };
    const opened = await house.call("open", { name }, patient);
    if (opened.kind === "refused" && opened.refusal === "Full") return void tally.full++;
    if (opened.kind === "refused" && "Taken" in (opened.refusal as object)) return void tally.taken++;
    expect(opened.kind === "replied", `lot ${name} was not opened`);

    const { cell, height } = opened.reply as { cell: CellId; height: bigint };
    const lot = new Cell(client, cell, ofLot);
    client.see(cell.subnet, Number(height));
    const [found, bid] = await Promise.all([
      client.named(1, "lot", name, patient),
      lot.call("bid", { amount }, patient),
    ]);
    expect(found?.number === cell.number, `the name ${name} stood for another cell, or none`);
    expect(bid.kind === "replied", `lot ${name} refused the first bid`);
    const closed = await lot.call("close", {}, patient);
    expect(closed.kind === "replied", `lot ${name} did not close`);
    expect(Number((closed.reply as { amount: bigint }).amount) === amount, `another bid won lot ${name}`);
    tally.closed.push(`${cell.subnet}.${cell.number}`);
  }

  let amount = 0;
  const seller = async (): Promise<void> => {
    while (tally.closed.length < lots / pages)
      await sellOne(String(Math.floor(Math.random() * 2 * sellers)), ++amount);
  };
  await Promise.all(Array.from({ length: sellers / pages }, seller));
  return tally;
}

Object.assign(globalThis, { sell });
