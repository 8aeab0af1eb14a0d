// rates.ts TESS BUYERS   times the organiser's server, bridge and report at full stretch, on four nodes at a 30 ms round trip.
// The drill's buyers verify every answer, which limits them to some tens a second in one process. These sign ahead and verify
// nothing, and the report checks the result.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { encode, fromHex, newSecretKey, parseCell, publicKeyOf, toHex, urlOf } from "@tessellate/client";
import pMap from "p-map";
import { request } from "undici";
import { signCall } from "../../../sdk/typescript/src/call.ts";
import { cardStatement, detailsStatement, sign } from "../shared/card-reference.ts";
import { EventCell } from "../shared/event-cell.ts";
import { until } from "./crowd.ts";
import { Organiser } from "./organiser.ts";

/** One server takes no more joins at once. An order takes 200 ms, so this allows 5,000 a second. */
const AT_ONCE = 1000;
/** The first byte of a response that has a verdict. */
const OUTCOMES = 0;
const [tess, count, out] = [
  resolve(process.argv[2]),
  Number(process.argv[3]),
  mkdtempSync(join(tmpdir(), "rates-")),
];
const up = spawn(tess, ["up", "--json", `--dir=${out}/net`, "--rtt=30"], {
  stdio: ["ignore", "pipe", "inherit"],
});
process.on("exit", () => (up.kill("SIGKILL"), rmSync(out, { recursive: true, maxRetries: 10 })));
await once(up.stdout, "data");
const organiser = await new Organiser({ tess, dir: `${out}/net`, out }).open();
organiser.edit({ opens: "2020-01-01 10:00:00", buyers_per_minute: 60_000, standing: 2 * count });
await organiser.run("deploy");
await organiser.serve();
const [{ network, cell }, reader] = [organiser.welcome, organiser.device().cell];

const [type] = EventCell.flatMap((it) => (it.kind === "call" && it.name === "order" ? [it.args] : []));
const args = encode(type, {
  number: 0,
  section_id: 1,
  price: 4599,
  tickets: Array(2).fill([null, new Uint8Array(32)]),
  salt: { time_s: 0, random: new Uint8Array(16) },
});
const contact = { name: "Ann", email: "ann@example.org" };
const buyers = Array.from({ length: count }, (_, index) => {
  const secretKey = newSecretKey();
  const setup = organiser.provider.verify(`${index}4444`, sign(cardStatement(cell), secretKey));
  const signature = sign(detailsStatement(cell, setup, contact, null, 0), secretKey);
  const { bytes } = signCall(secretKey, fromHex(network.id), {
    cell: parseCell(cell),
    nonce: 0,
    method: "order",
    args,
  });
  return { key: toHex(publicKeyOf(secretKey)), setup, signature, order: bytes, pass: "" };
});

async function post(url: string, body: string | Uint8Array): Promise<Buffer> {
  const response = await request(url, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body,
  });
  const bytes = Buffer.from(await response.body.arrayBuffer());
  if (response.statusCode !== 200) assert.fail(String(bytes));
  return bytes;
}

async function timed(name: string, items: number, work: () => Promise<unknown>): Promise<void> {
  const began = performance.now();
  await work();
  const seconds = (performance.now() - began) / 1000;
  console.log(`${items} ${name}: ${seconds.toFixed(1)} s, ${Math.round(items / seconds)}/s`);
}

function forEach(
  work: (buyer: (typeof buyers)[number], index: number) => Promise<unknown>,
): Promise<unknown> {
  return pMap(buyers, work, { concurrency: AT_ONCE });
}

async function settled(outbox: "charges" | "refunds", payments: number): Promise<void> {
  await until("the payments", async () => organiser.provider.ledger.length >= payments);
  await until(
    "their records",
    async () => !(await reader.read([reader.map(outbox, { limit: 1 })])).values[0].length,
  );
}

const nodes = network.subnets[0].members.map(urlOf);
await timed("joined", count, () =>
  forEach(({ key, setup, signature }) =>
    post(`${organiser.site}/api/enrol`, JSON.stringify({ key, setup, contact, signature })),
  ),
);
await timed("passes", count, () =>
  forEach(
    async (it) =>
      (it.pass = JSON.parse(
        String(await post(`${organiser.site}/api/pass`, JSON.stringify({ key: it.key }))),
      ).pass),
  ),
);
await until("the last turn", async () => {
  const { values, stamp } = await reader.read([reader.value("draw")]);
  return stamp.timeUs > Number(values[0]!.time_us) + 1000 * count;
});
await timed("ordered and charged", count, async () => {
  await forEach(async ({ order, pass }, index) => {
    // A node that is too busy says so, and the order then goes to the next.
    while ((await post(`${nodes[index++ % nodes.length]}/v1/call?pass=${pass}`, order))[0] !== OUTCOMES)
      await sleep(100);
  });
  await settled("charges", count);
});
await timed("refunded", 2 * count, () =>
  organiser.run("cancel", "--confirm").then(() => settled("refunds", 3 * count)),
);
await timed("reported", 2 * count, async () =>
  assert.match((await organiser.run("report")).stderr, new RegExp(`^${2 * count} tickets .* is £0.00`)),
);
process.exit();
