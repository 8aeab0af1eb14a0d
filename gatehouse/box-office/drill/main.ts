// The people of `cargo xtask drill festival`. It is given its place and plan as JSON, prints `ready`, and ends with a line of results.

import { launchChromium } from "../../storefront/tests/chromium.ts";
import { Festival } from "./festival.ts";
import { Organiser, type Place } from "./organiser.ts";

interface Plan {
  buyers: number;
  buyers_per_minute: number;
  /** Without it, neither the bridge nor the server is killed. */
  payments_between_kills: number | null;
}

const place: Place & { nodes: string } = JSON.parse(process.argv[2]);
const plan: Plan = JSON.parse(process.argv[3]);
process.stdin.on("end", () => process.exit()).resume();
const organiser = await new Organiser(place).open();
const festival = new Festival(organiser, await launchChromium());
// Under kills each buyer polls for itself, so that each must fail over.
festival.crowd.sharesPolling = !plan.payments_between_kills;
const { crowd, told } = festival;

const seconds: [string, number][] = [];
async function step<T>(name: string, work: () => Promise<T>): Promise<T> {
  const began = performance.now();
  const result = await work();
  seconds.push([name, (performance.now() - began) / 1000]);
  return result;
}

// The worst moment: the money has moved, and the bridge has not been told.
let [bridgeKills, sinceKill] = [0, 0];
organiser.provider.afterPayment = () => {
  if (++sinceKill >= (plan.payments_between_kills ?? Infinity) && organiser.killBridge())
    [bridgeKills, sinceKill] = [bridgeKills + 1, 0];
};

await step("deploy and serve", () => festival.announce());
console.log("ready");
await festival.joinInBrowsers();
await step("all join", () => crowd.join(plan.buyers));
await festival.draw();
festival.checkDisks(place.nodes, { wasJustDeployed: true });
await step("all buy", () => festival.sell(plan.buyers_per_minute));
if (plan.payments_between_kills) await organiser.killServer().then(() => organiser.serve());
await festival.buyInBrowsers();
told.refunded = await crowd.returnSome();
told.admitted = await step("all enter", () => crowd.enter());
await festival.enterInBrowsers();
const tickets = await step("report", () => festival.checkBooks());
await step("refund all", () => festival.cancel());
await festival.checkBooks();
festival.checkDisks(place.nodes);
await organiser.close();
console.log(
  JSON.stringify({
    tickets,
    bridge_kills: bridgeKills,
    page_errors: festival.pageErrors,
    seconds,
    waits_ms: crowd.waitsMs,
  }),
);
