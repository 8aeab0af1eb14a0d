import { Client, parseCell, type NetworkFile } from "@tessellate/client";
import { render } from "lit-html";
import { isAdded } from "./directory.ts";
import { Gateway } from "./gateway.ts";
import { inspect } from "./inspect.ts";
import { page, reachesNothing, type Known } from "./page.ts";
import { Subnet } from "./subnet.ts";

const REFRESH_MS = 1000;
/** The subnets that are not on show share about this many requests a second, however large the network. */
const BACKGROUND_REQUESTS_PER_S = 100;
const ADDED_SUBNETS_MS = 10_000;

const network: NetworkFile = await (await fetch("network.json")).json();
document.getElementById("loading")?.remove();
const client = new Client(network);
const subnets = network.subnets.map(({ members }, index) => new Subnet(index, members));
const gateways = (network.gateways ?? []).map((address) => new Gateway(address));
const known: Known = { networkId: network.id, subnets, gateways, chosen: subnets[0] };
const sleep = (ms: number) => new Promise((wake) => setTimeout(wake, ms));
let wasCutOff = false;

function draw(): void {
  const isCutOff = reachesNothing(known);
  // Whatever has not been asked again yet is not known to be down.
  if (wasCutOff && !isCutOff) {
    for (const subnet of subnets) subnet.forgetSilence();
    for (const gateway of gateways) if (gateway.health === "down") gateway.health = "unknown";
  }
  wasCutOff = isCutOff;
  render(page(known), document.body);
}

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
    await sleep(REFRESH_MS);
  }
}

const backgroundMs = (1000 * subnets.flatMap((subnet) => subnet.nodes).length) / BACKGROUND_REQUESTS_PER_S;

async function followSubnet(subnet: Subnet): Promise<void> {
  const pauseMs = () => (subnet === known.chosen ? REFRESH_MS : Math.max(REFRESH_MS, backgroundMs));
  subnet.follow(pauseMs);
  for (; ; await sleep(pauseMs())) await subnet.readDirectory(client);
}

async function followAddedSubnets(): Promise<void> {
  for (; ; await sleep(ADDED_SUBNETS_MS)) {
    while (await isAdded(client, subnets.length)) {
      const added = new Subnet(subnets.length, client.network.subnets[subnets.length].members);
      subnets.push(added);
      void followSubnet(added);
    }
  }
}

subnets.forEach(followSubnet);
void followAddedSubnets();
const gatewayMs = Math.max(REFRESH_MS, (1000 * gateways.length) / BACKGROUND_REQUESTS_PER_S);
for (const gateway of gateways) void gateway.follow(() => known.chosen.index, gatewayMs);
setInterval(() => {
  for (const subnet of subnets) subnet.sample();
  draw();
}, REFRESH_MS);
addEventListener("hashchange", follow);
void follow();
