import { Client, parseCell, urlOf, type NetworkFile } from "@tessellate/client";
import { render } from "lit-html";
import { Gateway } from "./gateway.ts";
import { inspect } from "./inspect.ts";
import { page, type Known } from "./page.ts";
import { Subnet } from "./subnet.ts";

const REFRESH_MS = 1000;
/** The subnets that are not on show share about this many requests a second, however large the network. */
const BACKGROUND_REQUESTS_PER_S = 100;

const network: NetworkFile = await (await fetch("network.json")).json();
const client = new Client(network);
const subnets = network.subnets.map(({ members }, index) => new Subnet(index, members.map(urlOf)));
const gateways = (network.gateways ?? []).map((address) => new Gateway(address));
const known: Known = { networkId: network.id, subnets, gateways, chosen: subnets[0] };
const draw = () => render(page(known), document.body);

/** The address is `#SUBNET` or `#SUBNET.TENANT.NUMBER`. */
async function follow(): Promise<void> {
  const name = location.hash.slice(1);
  const cell: Known["cell"] = name.includes(".") ? { name } : undefined;
  Object.assign(known, { chosen: subnets[parseInt(name)] ?? subnets[0], cell });
  draw();
  if (cell) document.getElementById("cell")!.scrollIntoView();
  while (cell && known.cell === cell) {
    try {
      cell.found = await inspect(client, parseCell(name));
    } catch (error) {
      cell.found = error as Error;
    }
    draw();
    await new Promise((wake) => setTimeout(wake, REFRESH_MS));
  }
}

const backgroundMs = (1000 * subnets.flatMap((subnet) => subnet.nodes).length) / BACKGROUND_REQUESTS_PER_S;
for (const subnet of subnets) {
  subnet.follow(() => (subnet === known.chosen ? REFRESH_MS : Math.max(REFRESH_MS, backgroundMs)));
}
const gatewayMs = Math.max(REFRESH_MS, (1000 * gateways.length) / BACKGROUND_REQUESTS_PER_S);
for (const gateway of gateways) void gateway.follow(() => known.chosen.index, gatewayMs);
setInterval(() => {
  for (const subnet of subnets) subnet.sample();
  draw();
}, REFRESH_MS);
addEventListener("hashchange", follow);
void follow();
