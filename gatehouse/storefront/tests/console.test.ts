import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { promisify } from "node:util";
import { BINARIES, Festival, signal } from "./festival.ts";

const festival = new Festival();
before(() => festival.open());
afterEach(() => festival.clear());
after(() => festival.close());

const path = (name: string) => join(festival.folder, name);

async function tess(line: string): Promise<string> {
  const words = [...line.split(" "), ...(line.includes("--dir") ? [] : ["--dir=."])];
  return (await promisify(execFile)(join(BINARIES, "tess"), words, { cwd: festival.folder })).stdout;
}

async function order(proposal: string): Promise<void> {
  for (const step of [`propose ${proposal}`, "sign order.json", "submit order.json"])
    await tess(`govern ${step}`);
  rmSync(path("order.json"));
}

test("the console says that a subnet is finalizing only once it has seen that", async () => {
  const page = await festival.visit(
    "console/",
    async (page) => void (await page.route("**/v1/status*", (route) => route.abort())),
  );
  const card = page.locator('a[href="#0"]');
  assert.doesNotMatch(await card.innerText(), /finalizing/);
  await page.unrouteAll();
  await card.getByText("finalizing").waitFor();
});

// Bug 4087.
test("a console whose browser is offline for a while blames no node, gateway or subnet, then or afterwards", async () => {
  const page = await festival.visit("console/");
  const card = page.locator('a[href="#0"]');
  await card.getByText("finalizing").waitFor();
  // The nodes' answers are held back, so that a gateway's is the first to come.
  const isBack = signal();
  await page.context().setOffline(true);
  await page.getByText("This browser can reach nothing").waitFor();
  await page.waitForTimeout(7_000);
  assert.doesNotMatch(await page.innerText("body"), /stalled|\sdown\s/);
  await page.route("**/v1/status", (route) => isBack.promise.then(() => route.continue()));
  await page.evaluate(`void (window.firstWords = new Promise((resolve) => new MutationObserver(() => {
    if (!document.body.innerText.includes("can reach nothing")) resolve(document.body.innerText);
  }).observe(document.body, { subtree: true, childList: true })))`);

  await page.context().setOffline(false);

  assert.doesNotMatch(await page.evaluate<string>("window.firstWords"), /stalled|\sdown\s/);
  isBack.give();
  await card.getByText("finalizing").waitFor();
});

test("the console shows an order, who has yet to act on it, and then the new epoch and member", async () => {
  const version = Number((await tess("--version")).match(/protocol (\d+)/)![1]);
  const page = await festival.visit("console/");
  const shows = (selector: string, hasText: string) => page.locator(selector, { hasText }).waitFor();
  await shows("#order", "No order is under way.");
  await shows("#member-3", `protocol ${version} · epoch 0`);

  const [host] = festival.network.subnets[0].members[0].api.split(":");
  const keygen = `keygen --dir=nodes/new --name=<b>zoë --subnet=0 --peer=${host}:7900 --api=${host}:7901`;
  writeFileSync(path("entry.toml"), await tess(keygen));
  writeFileSync(
    path("nodes/new/node.toml"),
    `network = "../../network.json"\nidentity = "identity.json"\ndata = "data"`,
  );
  await order("members --subnet=0 --seat=3=entry.toml");
  await shows("#order", `gives seat 3 to "<b>zoë". Yet to finish the resharing: 0, 1, 2, 4,`);

  const homes = Array.from({ length: 13 }, (_, seat) => (seat === 3 ? "new" : `0.${seat}`));
  await Promise.all(homes.map((home) => tess(`reshare --wait=100 --config=nodes/${home}/node.toml`)));
  await shows("#order", "A governor can now activate it.");
  await tess("govern activate nodes/new/resharing-1.json");
  await shows("#members .heading", "in epoch 1");
  await shows("#member-3", "<b>zoë");

  await order(`release ${version + 1}`);
  await shows("#order", `Yet to stage tess-protocol-${version + 1}: 0, 1, 2, 3 ("<b>zoë"), 4,`);
});
