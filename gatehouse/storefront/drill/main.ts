// Plays a plan in this process, or in a Chromium of its own: `main.ts PLAN [chromium]`.
// It prints "ready", reads the start of the sale in ms since 1970, and prints the results as one line of JSON.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { performance } from "node:perf_hooks";
import { createInterface } from "node:readline";
import { Client } from "@tessellate/client";
import { launchChromium } from "../tests/chromium.ts";
import type { DrillPage } from "./page.ts";
import { play, type Plan, type Results } from "./visits.ts";

declare const drill: DrillPage;

const [, , planFile, where] = process.argv;
const plan: Plan = JSON.parse(readFileSync(planFile, "utf8"));
const input = createInterface(process.stdin);
// The drill holds the other end, so this process does not outlive it.
input.on("close", () => process.exit());

async function start(): Promise<number> {
  console.log("ready");
  const [line] = await once(input, "line");
  return Number(line);
}

async function inNode(): Promise<Results> {
  // As on a page, the verifier is loaded before the first event.
  new Client(plan.network);
  const startUnixMs = await start();
  const before = performance.eventLoopUtilization();
  const results = await play(plan, startUnixMs);
  return { ...results, busy_percent: 100 * performance.eventLoopUtilization(before).utilization };
}

async function inChromium(): Promise<Results> {
  const server = createServer(({ url }, response) => {
    const isScript = url === "/drill.js" || url === "/pairing-worker.js";
    response.setHeader("content-type", isScript ? "text/javascript" : "text/html");
    response.end(
      isScript
        ? readFileSync(new URL(`../dist${url}`, import.meta.url))
        : '<script type="module" src="drill.js"></script>',
    );
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const browser = await launchChromium();
  try {
    // The gateways' certificate is made for the run.
    const page = await browser.newPage({ ignoreHTTPSErrors: true });
    await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
    await page.evaluate((plan) => drill.load(plan), plan);
    return await page.evaluate((startUnixMs) => drill.play(startUnixMs), await start());
  } finally {
    await browser.close();
  }
}

console.log(JSON.stringify(await (where === "chromium" ? inChromium() : inNode())));
