// Erasing buyers whose payments or keys are in trouble.

import assert from "node:assert/strict";
import { existsSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test, type TestContext } from "node:test";
import { toHex } from "@tessellate/client";
import { tess } from "../../../sdk/typescript/tests/network.ts";
import { until } from "../drill/crowd.ts";
import { Buyer } from "../shared/buyer.ts";
import { toJson } from "../shared/json.ts";
import { keyFile, publicKey } from "./earlier-release.ts";
import { keyring, openSale, organiser, read, referenceOf } from "./sale.ts";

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
    reference: referenceOf(number, 0),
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
    reference: referenceOf(number, 0),
    amount: 4599,
    currency: "GBP",
  });

  await until("the charge", async () => read("orders", `[${number},0]`)?.payment === "Paid");
});

// Bug 885.
test("an erased buyer's charge that gets no verdict frees its seat, and is refunded if it is taken late", async (t) => {
  const [ann, bob] = [await organiser.join("4117"), await organiser.join("4118")];
  const order = () => read("orders", `[${ann.number},0]`);
  organiser.provider.intercept = (entry) => {
    if (entry.order[0] !== ann.number) return undefined;
    if (entry.charge) return entry.charge === referenceOf(ann.number, 0) ? 200 : 402;
    return entry.card?.value ? 503 : 422;
  };
  t.after(() => (organiser.provider.intercept = undefined));
  await ann.buyer.order(0, 0, 8950, [7]);
  await organiser.run("forget", `summer/${ann.number}`, "--confirm");

  await until("the decline", async () => order()?.payment === "Declined");
  await bob.buyer.order(0, 0, 8950, [7]);
  await until("Bob's charge", async () => read("orders", `[${bob.number},0]`)?.payment === "Paid");

  await organiser.killServer();
  organiser.provider.ledger.push({
    kind: "charge",
    reference: referenceOf(ann.number, 0),
    amount: 8950,
    currency: "GBP",
  });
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

/** The office waits for the provider's word on this card until the function is called, which resolves with the office's answer. */
async function giveCardSlowly(t: TestContext, buyer: Buyer, card: string) {
  const [{ provider }, setup] = [organiser, organiser.verify(buyer, card)];
  const send = provider.send.bind(provider);
  let answer: (() => void) | undefined;
  t.mock.method(provider, "send", (...args: Parameters<typeof send>) => {
    if (args[0].req.url!.endsWith(setup)) answer = () => send(...args);
    else send(...args);
  });
  const enrolled = buyer.enrol(setup, { name: "Late", email: "late@example.org" });
  const release = await until("the office's request", async () => answer);
  return () => (release(), enrolled);
}

// Bug 2006.
test("details that arrive late replace neither newer ones nor an erasure", async (t) => {
  const { buyer, number } = await organiser.join("4121");
  const name = () => read("contacts", String(number)).value?.name;
  const overtaken = await giveCardSlowly(t, buyer, "4122");
  await buyer.enrol(organiser.verify(buyer, "4123"), { name: "New", email: "new@example.org" });
  await assert.rejects(overtaken(), /given a card again since/);
  await until("the newer name", async () => name() === "New");

  const erased = await giveCardSlowly(t, buyer, "4124");
  await organiser.run("forget", `summer/${number}`, "--confirm");
  const keys = keyring();
  await assert.rejects(erased(), /has just erased your details/);
  assert.deepEqual([name(), keyring()], [undefined, keys]);

  await buyer.enrol(organiser.verify(buyer, "4121"), { name: "Back", email: "back@example.org" });
});

// Bugs 2005 and 2101.
test("an unclear charge is not settled by the payment of a lost order with its numbers", async (t) => {
  organiser.provider.intercept = () => 422;
  t.after(() => (organiser.provider.intercept = undefined));
  const { buyer, number } = await organiser.join("4125");
  const payments = [{ amount: 9198 }, { amount: 4599, entry: "1" }, { amount: 4599 }, { amount: 4599 }];
  for (const order of payments.keys()) await buyer.order(order, 1, 4599, [null]);
  await until("the provider's answers", async () => read("unclear_charges").length === 4);

  for (const [order, it] of payments.entries())
    organiser.provider.ledger.push({
      kind: "charge",
      reference: order % 3 ? `summer/${number}/${order}` : referenceOf(number, order),
      currency: "GBP",
      ...it,
    });

  await until("the last order's charge", async () => read("orders", `[${number},3]`).payment === "Paid");
  assert.deepEqual(
    [0, 1, 2].map((order) => read("orders", `[${number},${order}]`).payment),
    ["Pending", "Pending", "Pending"],
  );
});

test("an erased buyer's abandoned order does not take the payment of a lost order with its numbers", async (t) => {
  organiser.provider.intercept = () => 422;
  t.after(() => (organiser.provider.intercept = undefined));
  const { buyer, number } = await organiser.join("4126");
  const payment = (order: number): string => read("orders", `[${number},${order}]`).payment;
  const pay = (order: number, entry: string): number =>
    organiser.provider.ledger.push({
      kind: "charge",
      reference: `summer/${number}/${order}`,
      amount: 4599,
      currency: "GBP",
      entry,
    });
  for (const order of [0, 1]) await buyer.order(order, 1, 4599, [null]);
  pay(0, "1");

  await organiser.run("forget", `summer/${number}`, "--confirm");
  await until(
    "both orders to be abandoned",
    async () => payment(0) !== "Pending" && payment(1) === "Declined",
  );
  pay(1, read("abandoned_ids", `[${number},1]`));

  await until("the late payment", async () => payment(1) === "Paid");
  assert.equal(payment(0), "Declined");
});

// Bug 4005. The details are as an earlier release could leave them after a restore.
test("a key that seals two buyers' details is destroyed only if both are named", async () => {
  const [ann, bob] = [await organiser.join("4131"), await organiser.join("4132")];
  const { person } = read("contacts", String(ann.number));
  const args = [
    read("accounts", String(bob.number)).holder,
    bob.number,
    read("given_ms", String(bob.number)),
    read("cards_used", `[${bob.number},0]`),
    { person, value: "token" },
    { person, value: { name: "Bob", email: "bob@example.org" } },
  ];
  await organiser.killServer();
  const pass = JSON.parse(
    tess("passes", "issue", publicKey("event-summer"), `--key=${keyFile("passes")}`),
  ).pass;
  tess(
    "call",
    `--key=${keyFile("event-summer")}`,
    `--pass=${pass}`,
    "event-summer",
    "set_details",
    ...args.map(toJson),
  );
  await organiser.serve();
  const names = [ann, bob].map((it) => `summer/${it.number}`);
  const areOpen = () => [ann, bob].map((it) => !!read("contacts", String(it.number)).value);

  for (const [named, other] of [names, names.toReversed()])
    await assert.rejects(
      organiser.run("forget", named, "--confirm"),
      new RegExp(`nothing was erased.* ${other} `),
    );
  assert.deepEqual(areOpen(), [true, true]);

  await organiser.run("forget", ...names, "--confirm");
  assert.deepEqual(areOpen(), [false, false]);
});

const personOf = (buyer: number): string => read("contacts", String(buyer)).person;
const hasKey = (person: string): boolean => keyring().some((it) => JSON.parse(it).person === person);

// Bug 4005. The keyring is as Ann leaves it if a restore has lost her joining under the next number.
test("the buyer who gets a lost one's number has another key, and erasing the lost one destroys both of hers", async () => {
  const ann = await organiser.join("4005");
  const [present, lost] = [ann.number, ann.number + 1].map((number) =>
    personOf(ann.number).replace(`/${ann.number}@`, `/${number}@`),
  );
  tess("sealing", "key", lost);

  const bob = await organiser.join("4006", { name: "Bob", email: "bob@example.org" });
  assert.equal(bob.number, ann.number + 1);
  assert.notEqual(personOf(bob.number), lost);

  await organiser.run("forget", `summer/${ann.number}`, "--confirm");
  assert.deepEqual([present, lost].map(hasKey), [false, false]);
  assert.equal(read("contacts", String(bob.number)).value.name, "Bob");
});

test("a buyer keeps one key on another device, and is not erased with the first device's next account", async () => {
  const first = await organiser.join("4141");
  const [person, device] = [personOf(first.number), new Buyer(organiser.device())];
  const contact = { name: "Cy", email: "cy@example.org" };
  await organiser.run("restore", `summer/${first.number}`, toHex(device.session.key));
  await organiser.killServer();
  await organiser.serve();

  await device.enrol(organiser.verify(device, "4142"), contact);
  assert.equal(personOf(first.number), person);

  const next = await first.buyer.enrol(organiser.verify(first.buyer, "4143"), contact);
  await organiser.run("forget", `summer/${next}`, "--confirm");
  assert.equal(read("contacts", String(first.number)).value.name, "Cy");
});
