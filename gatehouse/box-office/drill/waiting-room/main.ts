// The people of `cargo xtask drill crowd`. It is given its place and plan as JSON, prints `ready`, and ends with a line of results.

import assert from "node:assert/strict";
import { fork, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { launchChromium } from "../../../storefront/tests/chromium.ts";
import { sum } from "../crowd.ts";
import { Organiser, type Place } from "../organiser.ts";
import { reserveOrigin } from "../ports.ts";
import { BuyerPage } from "../pages.ts";
import { balance } from "./balancer.ts";
import type { Part, Plan, Played } from "./plan.ts";

const BROWSERS = 3;
const TICKS_A_SECOND = 100;
/** For `deploy` to set the opening, and the players to hear of it. */
const SETTLING_MS = 8_000;
const DRAW_MS = 10_000;
/** From the opening. */
const FAULT_AT_MS = {
  server: 3_000,
  gateway: 6_000,
  pause: 12_000,
  resume: 15_000,
  payments: 17_000,
  restart: 20_000,
};

const place: Place & { node_pids: number[]; gateway_pids: number[] } = JSON.parse(process.argv[2]);
const plan: Plan = JSON.parse(process.argv[3]);
process.stdin.on("end", () => process.exit()).resume();

const organiser = await new Organiser(place).open();
const servers = await Promise.all(Array.from({ length: plan.servers }, reserveOrigin));
const serve = (): Promise<void> => organiser.serve(`--listen=127.0.0.1:${new URL(servers[0]).port}`);
organiser.edit({ standing: 100_000, buyers_per_minute: plan.buyers_per_minute });
await organiser.run("deploy");
await balance(organiser.site, servers);
await serve();
const others = await Promise.all(servers.slice(1).map((origin) => organiser.serveToo(origin)));
console.log("ready");

/** A process that has been killed keeps its last figure. */
const ticks = new Map<number, number>();
function cpuSeconds(pids: number[]): number {
  for (const pid of pids)
    try {
      const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
      ticks.set(pid, Number(fields[11]) + Number(fields[12]));
    } catch {}
  return sum(pids.map((pid) => ticks.get(pid) ?? 0)) / TICKS_A_SECOND;
}

/** Resolves with the cores that each kind of process used meanwhile. */
async function coresDuring(work: Promise<unknown>): Promise<Record<string, number>> {
  const kinds = Object.entries({
    nodes: place.node_pids,
    gateways: place.gateway_pids,
    servers: [organiser.serverPid!, ...others.map((it) => it.pid!)],
    bridge: [organiser.bridgePid!],
    players: players.map((it) => it.pid!),
  });
  const [before, beganMs] = [kinds.map(([, pids]) => cpuSeconds(pids)), performance.now()];
  await work;
  const seconds = (performance.now() - beganMs) / 1000;
  return Object.fromEntries(kinds.map(([kind, pids], i) => [kind, (cpuSeconds(pids) - before[i]) / seconds]));
}

function kill(pid: number, signal: NodeJS.Signals = "SIGKILL"): void {
  cpuSeconds([pid]);
  process.kill(pid, signal);
}

const players = Array.from({ length: plan.players }, () => fork(resolve(import.meta.dirname, "player.ts")));
for (const player of players) player.on("exit", (code) => assert.fail(`a player ended with ${code}`));
const hear = async <T>(player: ChildProcess): Promise<T> => (await once(player, "message"))[0];
const tellAll = <T>(message: (index: number) => object | string): Promise<T[]> =>
  Promise.all(players.map((player, index) => (player.send(message(index)), hear<T>(player))));
await Promise.all(players.map(hear));

const count = plan.pages / plan.players;
const { welcome, site, provider } = organiser;
const references = await tellAll<string[]>((i): Part => ({
  plan,
  first: i * count,
  count,
  welcome,
  site,
  servers,
}));
await tellAll((i) =>
  references[i].map((reference, at) => provider.verify(`9${i * count + at}4444`, reference)),
);
const joinedMs = performance.now();
const joining = await coresDuring(tellAll(() => "join"));
const joinsASecond = (1000 * plan.pages) / (performance.now() - joinedMs);

const [browser, pageErrors] = [await launchChromium(), [] as string[]];
const joinInBrowser = async (_: unknown, index: number): Promise<BuyerPage> => {
  const buyer = await new BuyerPage(organiser, pageErrors).open(browser);
  await buyer.giveCard(`4242${index}`, { name: "Ann", email: "ann@example.org" });
  await buyer.sees("You are in the draw");
  return buyer;
};
const buyers = await Promise.all(Array.from({ length: BROWSERS }, joinInBrowser));

const opensMs = Date.now() + SETTLING_MS + 1000 * plan.waiting_s;
const at = (ms: number): Promise<void> => sleep(Math.max(0, opensMs + ms - Date.now()));
organiser.edit({ opens: new Date(opensMs).toISOString() });
await organiser.run("deploy");
// A page that rests in a crowd would not hear of so late a change in time.
await Promise.all(buyers.map((it) => it.page.reload()));
const playing = tellAll<Played>(() => "wait");
await at(-1000 * plan.waiting_s);
const waiting = await coresDuring(at(0));
const openSockets = sum(buyers.map((it) => it.openSockets));

const faults = async (): Promise<void> => {
  await at(FAULT_AT_MS.server).then(() => kill(others[0].pid!));
  await at(FAULT_AT_MS.gateway).then(() => kill(place.gateway_pids[0]));
  await at(FAULT_AT_MS.pause).then(() => kill(others[1].pid!, "SIGSTOP"));
  await at(FAULT_AT_MS.resume).then(() => kill(others[1].pid!, "SIGCONT"));
  await at(FAULT_AT_MS.payments).then(() => organiser.killServer());
  await at(FAULT_AT_MS.restart).then(serve);
};
const seePlace = async ({ page }: BuyerPage): Promise<{ place: number; ms: number }> => {
  const place = await page.locator("#place").textContent();
  return { place: Number(place), ms: Date.now() - opensMs };
};
const [drawing, places, played] = await Promise.all([
  coresDuring(at(DRAW_MS)),
  Promise.all(buyers.map(seePlace)),
  playing,
  faults(),
]);

// The browser with the best place buys too, once a quicker queue has reached it.
organiser.edit({ buyers_per_minute: 60_000 });
await organiser.run("deploy");
const luckiest = buyers[places.findIndex(({ place }) => places.every((other) => place <= other.place))];
luckiest.page.setDefaultTimeout(300_000);
await luckiest.sees("It is your turn");
for (const button of [/^Field/, /^Pay/]) await luckiest.press(button);
await luckiest.tickets.waitFor();

const all = (of: (played: Played) => number[]): number[] => played.flatMap(of);
const orders = all((it) => it.orderMs).length + 1;
assert.match(
  (await organiser.run("report")).stderr,
  new RegExp(`^${orders} tickets sold .*\nThe provider agrees`),
);
assert.equal(provider.ledger.length, orders);
await organiser.close();
console.log(
  JSON.stringify({
    joins_a_second: joinsASecond,
    cores: { joining, waiting, drawing },
    open_sockets: openSockets,
    proof_bytes: played[0].proofBytes,
    draw_ms: all((it) => it.drawMs),
    browsers_draw_ms: places.map((it) => it.ms),
    order_ms: all((it) => it.orderMs),
    paid_ms: all((it) => it.paidMs),
    page_errors: pageErrors,
  }),
);
