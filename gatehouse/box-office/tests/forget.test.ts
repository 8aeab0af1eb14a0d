// Erasing buyers whose payments or keys are in trouble.

import assert from "node:assert/strict";
import { existsSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { tess } from "../../../sdk/typescript/tests/network.ts";
import { until } from "../drill/crowd.ts";
import { keyring, openSale, organiser, read } from "./sale.ts";

before(openSale);

const keyFileOf = (person: string) =>
  join(organiser.place.dir, "sealing", JSON.parse(tess("sealing", "key", person)).key.slice(0, 32));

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
  const file = keyFileOf(read("contacts", String(number)).person);
  const bytes = readFileSync(file);
  bytes[bytes.length - 1] ^= 1;
  writeFileSync(file, bytes);

  await assert.rejects(organiser.run("report"), /is damaged/);
  assert.match((await organiser.run("forget", `summer/${number}`, "--confirm")).stdout, /Erased/);
  assert.ok(!existsSync(file));
});

// Bug 885.
test("a charge that is taken while its buyer is erased is settled, though its repeat is turned away", async (t) => {
  const { buyer, number } = await organiser.join("4113");
  organiser.provider.intercept = ({ card }) => (card?.value ? 503 : 422);
  t.after(() => (organiser.provider.intercept = undefined));
  await buyer.order(0, 1, 4599, [null]);
  await organiser.run("forget", `summer/${number}`, "--confirm");

  organiser.provider.ledger.push({
    kind: "charge",
    reference: `summer/${number}/0`,
    amount: 4599,
    currency: "GBP",
  });

  await until("the charge", async () => read("orders", `[${number},0]`)?.payment === "Paid");
});

// Bug 885.
test("an erased buyer's charge that gets no verdict frees its seat, and is refunded if it is taken late", async (t) => {
  const [ann, bob] = [await organiser.join("4117"), await organiser.join("4118")];
  const [reference, order] = [`summer/${ann.number}/0`, () => read("orders", `[${ann.number},0]`)];
  organiser.provider.intercept = (entry) => {
    if (entry.reference === reference) return entry.card?.value ? 503 : 422;
    return entry.charge === reference ? 200 : undefined;
  };
  t.after(() => (organiser.provider.intercept = undefined));
  await ann.buyer.order(0, 0, 8950, [7]);
  await organiser.run("forget", `summer/${ann.number}`, "--confirm");

  await until("the decline", async () => order()?.payment === "Declined");
  await bob.buyer.order(0, 0, 8950, [7]);
  await until("Bob's charge", async () => read("orders", `[${bob.number},0]`)?.payment === "Paid");

  await organiser.killServer();
  organiser.provider.ledger.push({ kind: "charge", reference, amount: 8950, currency: "GBP" });
  await organiser.serve();
  await until("the refund", async () => order().tickets[0].refund === "Refunded");
});

// Bugs 1360, 1523 and 1650.
test("a missing key stops the report until `forget` or `--replace-keys` gives it up for good", async () => {
  for (const card of ["4114", "4115"]) {
    const { buyer, number } = await organiser.join(card);
    const { person } = await until("the details", async () => read("contacts", String(number)));
    const file = keyFileOf(person);
    const backup = readFileSync(file);
    rmSync(file);
    await buyer.order(0, 1, 4599, [null]);
    await assert.rejects(organiser.run("report"), /details are missing/);

    await organiser.run(
      ...(card === "4114" ? ["forget", `summer/${number}`, "--confirm"] : ["deploy", "--replace-keys"]),
    );

    await until("the decline", async () => read("orders", `[${number},0]`)?.payment === "Declined");
    writeFileSync(file, backup);
    assert.equal(read("contacts", String(number)).value, undefined);
  }
});

// Bug 1780.
test("`forget` claims no erasure in a folder that lacks the key", async () => {
  const { number } = await organiser.join("4116");
  rmSync(keyFileOf((await until("the details", async () => read("contacts", String(number)))).person));

  for (const run of ["first", "second"]) {
    const { stdout } = await organiser.run("forget", `summer/${number}`, "--confirm");
    assert.match(stdout, /^This folder has no key.*wherever `gatehouse serve`/, run);
  }
});
