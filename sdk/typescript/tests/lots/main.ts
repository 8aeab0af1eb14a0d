// The browsers of `drill lots`. It prints "ready", reads a plan, and prints how many lots were closed, found taken and found full.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";
import { build } from "esbuild";
import { launchChromium } from "../../../../gatehouse/storefront/tests/chromium.ts";
import type * as script from "./page.ts";

declare const sell: typeof script.sell;

const PAGES = 8;

const { outputFiles } = await build({
  entryPoints: {
    page: `${import.meta.dirname}/page.ts`,
    "pairing-worker": "@tessellate/client/pairing-worker",
  },
  bundle: true,
  format: "esm",
  outdir: "/",
  write: false,
});
const server = createServer(({ url }, response) => {
  const file = outputFiles.find(({ path }) => path === url);
  response.setHeader("content-type", file ? "text/javascript" : "text/html");
  response.end(file?.text ?? '<script type="module" src="page.js"></script>');
}).listen(0, "127.0.0.1");
const [browser, input] = [await launchChromium(), createInterface(process.stdin)];
// The drill holds the other end, so this process does not outlive it.
input.on("close", () => process.exit());
console.log("ready");
const plan: script.Plan = JSON.parse((await once(input, "line"))[0]);

async function inNewPage(): Promise<script.Tally> {
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  return page.evaluate(([plan, pages]) => sell(plan, pages), [plan, PAGES] as const);
}

const tallies = await Promise.all(Array.from({ length: PAGES }, inNewPage)).finally(() => browser.close());
const closed = tallies.flatMap((it) => it.closed);
assert.equal(new Set(closed).size, closed.length, "a number was used twice");
const sum = (count: "taken" | "full"): number => tallies.reduce((sum, it) => sum + it[count], 0);
console.log(JSON.stringify([closed.length, sum("taken"), sum("full")]));
