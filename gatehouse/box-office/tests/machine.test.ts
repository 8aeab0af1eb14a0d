// Mishaps on the organiser's own machine.

import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { readFileSync, statSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { before, test } from "node:test";
import { promisify } from "node:util";
import { scratch, TESS } from "../../../sdk/typescript/tests/network.ts";
import { until } from "../drill/crowd.ts";
import { changed } from "../drill/organiser.ts";
import { onFreePort } from "../drill/ports.ts";
import { buyStanding, openSale, organiser, read } from "./sale.ts";

before(openSale);

const untilServing = (card: string) => until("the bridge", () => organiser.join(card).catch(() => undefined));

// Bug 3081.
test("no cache may give an answer of the box office without asking it", async () => {
  const ruleOf = async (path: string) => (await fetch(organiser.site + path)).headers.get("cache-control");
  assert.deepEqual(
    await Promise.all(["/api/welcome", "/api/nothing", "/nothing.js", "/", "/shop.js"].map(ruleOf)),
    ["no-store", "no-store", "no-store", "no-cache", "no-cache"],
  );
});

// Bug 883.
test("a report that does not fit its file is an error", async () => {
  const gatehouse = [
    process.execPath,
    join(import.meta.dirname, "../bin/gatehouse.js"),
    "--dir=network",
    `--tess=${TESS}`,
  ];
  const env = { ...process.env, GATEHOUSE_PROVIDER_SECRET: "rehearsal" };
  const words = ["-c", 'prlimit --fsize=20 "$@" > sales.csv', "sh", ...gatehouse, "report"];

  await assert.rejects(promisify(execFile)("sh", words, { cwd: scratch, env }), /EFBIG/);
  assert.equal(statSync(join(scratch, "sales.csv")).size, 20);
});

// Bug 882.
test("a second server that is refused changes nothing for the first one's next bridge", async () => {
  const file = readFileSync(join(scratch, "event.toml"), "utf8");
  writeFileSync(join(scratch, "other.toml"), changed(file, { provider: `"${organiser.site}"` }));
  await assert.rejects(
    organiser.run("serve", "--event=other.toml", "--listen=127.0.0.1:0"),
    /the bridge stopped/,
  );

  assert.ok(organiser.killBridge());
  await untilServing("4101");

  await buyStanding("4102", "Ann");
});

// Bug 891.
test("a bridge that could not be started again is tried until it can", async () => {
  const server = Number(execFileSync("pgrep", [`--parent=${process.pid}`, "--full", "gatehouse.js"]));
  const prlimit = (...words: string[]) =>
    execFileSync("prlimit", [`--pid=${server}`, ...words], { encoding: "utf8" }).trim();
  const files = prlimit("--nofile", "--output=SOFT", "--noheadings");
  prlimit("--nofile=3:");
  assert.ok(organiser.killBridge());
  await until("a failed start", async () =>
    readFileSync(join(scratch, "serve.log"), "utf8").includes("EMFILE"),
  );

  prlimit(`--nofile=${files}:`);

  await untilServing("4103");
});

// Bug 1980. The two addresses are of one mock, which `serve` cannot know.
test("the provider changes while a charge is open only if it is said to be the same", async (t) => {
  const first = new URL(organiser.welcome.card_page).origin;
  const restart = async (url: string, ...options: string[]): Promise<void> => {
    await organiser.killServer();
    organiser.edit({ provider: `"${url}"` });
    await organiser.serve(...options);
  };
  const server = createServer(organiser.provider.app);
  t.after(() => server.close().closeAllConnections());
  const second = await onFreePort(server);
  const { buyer, number } = await organiser.join("4104");
  const payment = () => read("orders", `[${number},0]`)?.payment;
  organiser.provider.intercept = () => 503;
  await buyer.order(0, 1, 4599, [null]);
  await until("the order", async () => payment());

  for (const run of ["first", "second"]) await assert.rejects(restart(second), /--same-provider/, run);
  await restart(first);
  await restart(second, "--same-provider");
  await restart(second);

  organiser.provider.intercept = undefined;
  await until("the charge", async () => payment() === "Paid");
  await restart(first);
});
