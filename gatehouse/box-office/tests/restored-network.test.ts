// Bug 4621. The network goes back to a copy of its one node's folder, while `gatehouse serve` runs on and has no visitor.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readFileSync, renameSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { TESS } from "../../../sdk/typescript/tests/places.ts";
import { until } from "../drill/crowd.ts";
import { Organiser } from "../drill/organiser.ts";

/** An idle chain needs minutes for these. */
const LOST_HEIGHTS = 200;

test("after a restore, a running server takes joins, charges and refunds", async (t) => {
  const out = mkdtempSync(join(tmpdir(), "tess-"));
  const [dir, network, nodes, copy] = ["organiser", "network", "network/nodes", "copy"].map((it) =>
    join(out, it),
  );
  const tess = (...words: string[]) =>
    JSON.parse(execFileSync(TESS, ["--json", `--dir=${dir}`, ...words], { encoding: "utf8" }));
  const start = async () => {
    const up = spawn(TESS, ["--json", `--dir=${network}`, "up", "--nodes=1"], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    await once(up.stdout, "data");
    return async () => void (up.kill() && (await once(up, "exit")));
  };
  let stop = await start();
  for (const name of ["network.json", "user.key"]) cpSync(join(network, name), join(dir, name));
  const organiser = await new Organiser({ tess: TESS, dir, out }).open();
  t.after(async () => {
    await Promise.all([organiser.close(), stop()]);
    rmSync(out, { recursive: true, force: true, maxRetries: 10 });
  });
  const height = () => tess("read", "event-summer", "draw").height;
  const paid = (kind: string) => organiser.provider.ledger.some((it) => it.kind === kind);
  organiser.edit({ opens: "2020-01-01 10:00:00", buyers_per_minute: 60_000 });
  await organiser.run("deploy");
  await until("the draw", async () => tess("read", "event-summer", "draw").value);
  const kept = height();
  await stop();
  cpSync(nodes, copy, { recursive: true });
  stop = await start();
  await organiser.serve();
  const { buyer: lost } = await organiser.join("4111");
  for (let count = 0; count < LOST_HEIGHTS; count++) await lost.order(7, 1, 4599, [null]).catch(() => {});
  const firstBridge = organiser.bridgePid;
  assert(height() >= kept + LOST_HEIGHTS);
  // The server reads every 2 s.
  await sleep(3_000);

  await stop();
  rmSync(nodes, { recursive: true });
  renameSync(copy, nodes);
  stop = await start();

  const { buyer, number } = await until("a join", () => organiser.join("4222").catch(() => undefined));
  await buyer.order(0, 1, 4599, [null]);
  await until(
    "the charge",
    async () => tess("read", "event-summer", "orders", `[${number},0]`).value.payment === "Paid",
  );
  await organiser.run("refund", `summer/${number}/0/0`);
  await until("the refund", async () => paid("refund"));
  assert.notEqual(organiser.bridgePid, firstBridge);
  assert.match(readFileSync(join(out, "serve.log"), "utf8"), /restored from a backup/);
});
