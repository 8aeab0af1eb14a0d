// Bug 144. Real cells that are upgraded under a running client.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Cell, Client, interfaceOf, newSecretKey, parseCell, type CellOptions } from "../src/index.ts";
import { fleeting } from "../src/memory.ts";
import { network, patient, ROOT, scratch, tess } from "./network.ts";
import { behindRelays, isCall } from "./relays.ts";

const module = join(scratch, "counter.wasm");
tess("build", join(ROOT, "examples/counter"), `--out=${module}`);
const wasm = readFileSync(module);
let deployed = 0;

/** A counter at 1. `upgrade` gives it the same code, with the interface that `edit` makes, which must be as long. */
async function counterOf(client: Client, options?: CellOptions) {
  const name = `--name=counter${deployed++}`;
  const { cell } = JSON.parse(tess("deploy", module, name));
  const catchUp = () => client.see(0, JSON.parse(tess("read", cell, "--hex=00")).height);
  catchUp();
  const counter = new Cell(client, parseCell(cell), interfaceOf(wasm), options);
  await counter.call("add", { n: 1 }, patient());
  const upgrade = (edit: (text: string) => string) => {
    const next = join(scratch, "next.wasm");
    writeFileSync(next, edit(wasm.toString("latin1")), "latin1");
    assert(!readFileSync(next).equals(wasm));
    tess("deploy", next, name, "--force");
    catchUp();
  };
  return { counter, upgrade, count: [counter.value("count")] };
}

const signed = (text: string) => text.replaceAll('"u64"', '"i64"');

for (const isCurrent of [false, true]) {
  const how = isCurrent ? ", whose interface was said to be current" : "";

  test(`nothing is decoded or signed by the types of a cell's old module${how}`, async () => {
    const { counter, upgrade, count } = await counterOf(new Client(network), { isCurrent });
    const updates = counter.watch(count, patient());
    assert.deepEqual((await updates.next()).value.values, [1n]);

    upgrade(signed);

    const changed = { name: "InterfaceChanged" };
    await assert.rejects(counter.read(count, patient()), changed);
    await assert.rejects(counter.call("add", { n: 1 }, patient()), changed);
    await assert.rejects(async () => {
      for await (const { isStale } of updates) assert(isStale);
    }, changed);
    assert.equal(JSON.parse(tess("read", `counter${deployed - 1}`, "count")).value, 1);
  });

  test(`an upgrade that keeps what is used goes unnoticed${how}`, async () => {
    const { counter, upgrade, count } = await counterOf(new Client(network), { isCurrent });
    await counter.read(count, patient());

    upgrade((text) => `${text}\x00\x02\x01x`);

    assert.deepEqual((await counter.read(count, patient())).values, [1n]);
    const outcomes = await Promise.all([10, 100, 1000].map((n) => counter.call("add", { n }, patient())));
    assert.deepEqual(
      outcomes.map((outcome) => outcome.kind === "replied" && outcome.reply),
      [11n, 111n, 1111n],
    );
  });
}

test("a program that starts with the types of an old module reads nothing by them", async () => {
  const { counter, upgrade } = await counterOf(new Client(network));
  upgrade(signed);
  const late = new Cell(new Client(network), counter.id, interfaceOf(wasm));
  late.client.see(0, counter.client.seen(0));

  await assert.rejects(late.read([late.value("count")], patient()), { name: "InterfaceChanged" });
});

test("a reply that an old module wrote is not decoded by the types of the new one, after a restart", async () => {
  const user = { secretKey: newSecretKey(), store: fleeting() };
  const [{ client, all }, crash] = [await behindRelays(user), new AbortController()];
  const { counter, upgrade } = await counterOf(client);
  all((request, { forward, askAside }) =>
    isCall(request) ? askAside(request).then(() => crash.abort()) : forward(request),
  );
  await assert.rejects(counter.call("add", { n: 1 }, crash), { name: "NoOutcome" });
  const restarted = new Client(network, user);
  const outcome = await restarted.resume(patient())[0].outcome;
  upgrade(signed);
  restarted.see(0, client.seen(0));

  const later = new Cell(
    restarted,
    counter.id,
    interfaceOf(Buffer.from(signed(wasm.toString("latin1")), "latin1")),
  );

  await assert.rejects(async () => later.decodeOutcome("add", outcome, patient()), { name: "Undecoded" });
});

/** The cell is upgraded when the call has been signed, and before it arrives. */
async function overtakenCall() {
  const { client, all } = await behindRelays();
  const { counter, upgrade } = await counterOf(client);
  all((request, { forward }) => {
    if (isCall(request)) (all(undefined), upgrade(signed));
    forward(request);
  });
  return counter.call("add", { n: 1 }, patient()).catch((error) => error);
}

test("a reply that a new module wrote is not decoded by the types of the old one", async () => {
  assert.equal((await overtakenCall()).name, "Undecoded");
});

/** The open part of bug 144. A call does not name the module that its arguments were written for. */
test("expected to fail: a call that an upgrade overtakes is not run by the new module", async () => {
  const { outcome } = await overtakenCall();

  assert.equal(outcome?.kind, "replied", "the bug is gone, so turn this assertion round");
});

test("a watch is marked as stale while the new module cannot be fetched", async () => {
  const { client, all } = await behindRelays();
  const { counter, upgrade, count } = await counterOf(client);
  const updates = counter.watch(count, patient());
  assert.equal((await updates.next()).value.isStale, false);
  const QUERY = 5;
  all((request, { forward }) => request[4] === QUERY || forward(request));

  upgrade((text) => `${text}\x00\x02\x01x`);

  for await (const { isStale } of updates) if (isStale) return;
  assert.fail("it showed the old state as fresh until it ended");
});
