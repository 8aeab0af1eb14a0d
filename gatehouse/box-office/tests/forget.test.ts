// Erasing buyers whose payments or keys are in trouble.

import assert from "node:assert/strict";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { tess } from "../../../sdk/typescript/tests/network.ts";
import { until } from "../drill/crowd.ts";
import { keyring, openSale, organiser, read } from "./sale.ts";

before(openSale);

// Bug 885.
test("a buyer is not erased between the provider's taking the money and the cell's hearing of it", async () => {
  const { buyer, number } = await organiser.join("4111");
  const forget = () => organiser.run("forget", `summer/${number}`, "--confirm");
  await buyer.session.needPass();
  await organiser.killServer();
  await buyer.order(0, 1, 4599, [null]);
  organiser.provider.ledger.push({
    kind: "charge",
    reference: `summer/${number}/0`,
    amount: 4599,
    currency: "GBP",
  });
  const keys = keyring();

  await assert.rejects(forget(), /nothing was erased.*has taken the money/);
  assert.deepEqual(keyring(), keys);

  await organiser.serve();
  await until("the charge", async () => read("charges").length === 0);
  assert.match((await forget()).stdout, /Erased/);
});

// Bug 842.
test("a buyer whose key is damaged stops the report, and can be erased", async () => {
  const { number } = await organiser.join("4112");
  const { key } = JSON.parse(tess("sealing", "key", read("contacts", String(number)).person));
  const file = join(organiser.place.dir, "sealing", key.slice(0, 32));
  const bytes = readFileSync(file);
  bytes[bytes.length - 1] ^= 1;
  writeFileSync(file, bytes);

  await assert.rejects(organiser.run("report"), /is damaged/);
  assert.match((await organiser.run("forget", `summer/${number}`, "--confirm")).stdout, /Erased/);
  assert.ok(!existsSync(file));
});
