// Bug 144. Real cells that are upgraded under a running client.

import assert from "node:assert/strict";
import { copyFileSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { blake3 } from "@noble/hashes/blake3.js";
import { Cell, Client, interfaceOf, newSecretKey, parseCell, type CellOptions } from "../src/index.ts";
import { fleeting } from "../src/memory.ts";
import { Modules } from "../src/modules.ts";
import { network, patient, ROOT, scratch, tess } from "./network.ts";
import { behindRelays, isCall } from "./relays.ts";

const module = join(scratch, "counter.wasm");
tess("build", join(ROOT, "examples/counter"), `--out=${module}`);
const wasm = readFileSync(module);
let deployed = 0;
const [QUERY, SUBSCRIBE] = [5, 6];

/** The counter with another type in the place of each `u64`, and the conversion of its count, as text for `upgrade`. */
function releaseWith(type: string, definition: string, wrap: string, unwrap: string) {
  const folder = join(scratch, "release");
  mkdirSync(join(folder, "src"), { recursive: true });
  copyFileSync(join(ROOT, "Cargo.lock"), join(folder, "Cargo.lock"));
  const manifest = `[package]\nname = "release"\nedition = "2024"\n[workspace]\n[dependencies]`;
  writeFileSync(join(folder, "Cargo.toml"), `${manifest}\ntess-cell.path = '${join(ROOT, "sdk/cell")}'`);
  const source = `#![no_std] use tess_cell::prelude::*; ${definition}
    #[stored] const COUNT: Value<${type}> = Value::new("count");
    #[call] fn add(n: ${type}) -> ${type} { let sum = ${wrap}(COUNT.get().unwrap()${unwrap} + n${unwrap}); COUNT.set(&sum); sum }
    #[convert(COUNT)] fn retype(old: u64) -> ${type} { ${wrap}(old as _) }`;
  writeFileSync(join(folder, "src/lib.rs"), source);
  for (const name of ["conversions.lock", "conversions"])
    rmSync(join(folder, name), { force: true, recursive: true });
  tess("build", folder);
  const text = readFileSync(join(folder, "release.wasm"), "latin1");
  return (_: string) => text;
}

/** A counter at 1. `upgrade` gives it the module that `edit` makes of the counter's, whose sections must keep their lengths. */
async function counterOf(client: Client, options?: CellOptions, first = module) {
  const name = `--name=counter${deployed++}`;
  const { cell } = JSON.parse(tess("deploy", first, name));
  const catchUp = () => client.see(0, JSON.parse(tess("read", cell, "--hex=00")).height);
  catchUp();
  const counter = new Cell(client, parseCell(cell), interfaceOf(wasm), options);
  await counter.call("add", { n: 1 }, patient());
  // Other tests' counters have taken another branch.
  const deploy = (file: string) => tess("deploy", file, name, "--without-conversion=retype");
  const upgrade = (edit: (text: string) => string) => {
    const next = join(scratch, "next.wasm");
    writeFileSync(next, edit(wasm.toString("latin1")), "latin1");
    assert(!readFileSync(next).equals(wasm));
    deploy(next);
    catchUp();
  };
  const putBack = () => (deploy(module), catchUp());
  return { counter, upgrade, putBack, count: [counter.value("count")] };
}

const signed = releaseWith("i64", "", "", "");
/** Its types differ only in `tess.named`, as when two types that are encoded alike change places. */
const otherNames = releaseWith("Debt", "#[data] struct Debt(u64);", "Debt", ".0");
const signedReply = (text: string) => text.replaceAll('"reply":"u64"', '"reply":"i64"');
const storedCount = () => JSON.parse(tess("read", `counter${deployed - 1}`, "count")).value;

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

test("nor does one that is served with the hash of an old module", async () => {
  const { counter, upgrade } = await counterOf(new Client(network));
  upgrade(signed);
  const late = new Cell(new Client(network), counter.id, interfaceOf(wasm), { module: blake3(wasm) });
  late.client.see(0, counter.client.seen(0));

  await assert.rejects(late.read([late.value("count")], patient()), { name: "InterfaceChanged" });
});

test("a module with no interface is called only by a program that says so", async () => {
  const bare = join(scratch, "bare.wasm");
  writeFileSync(bare, wasm.toString("latin1").replaceAll("tess.interface", "tess.something"), "latin1");
  const { counter } = await counterOf(new Client(network), { isUndescribed: true }, bare);
  const add = (options: CellOptions) =>
    new Cell(counter.client, counter.id, interfaceOf(wasm), options).call("add", { n: 1 }, patient());

  assert.equal((await add({ isCurrent: true })).kind, "failed");
  const outcome = await add({ isUndescribed: true });
  assert.equal(outcome.kind === "replied" && outcome.reply, 2n);
});

test("enums that have gained variants are still written and read by their old types", async () => {
  const [old, longer] = ['[["A","u8"]]', '[["A","u8"],["B","u8"]]'].map((variants) => {
    const type = `{"enum":${variants}}`;
    const line = `{"kind":"call","name":"add","args":{"tuple":[${type},{"array":["u8",6]}]},"reply":{"tuple":[${type},{"array":["u8",6]}]},"refusal":{"enum":[]}}`;
    const section = `\x0etess.interface${line}\n{"kind":"value","name":"count","value":"u64"}`;
    const size = String.fromCharCode(128 | (section.length & 127), section.length >> 7);
    return (text: string) => `${text.replaceAll("tess.interface", "tess.something")}\x00${size}${section}`;
  });
  const { counter, upgrade } = await counterOf(new Client(network));
  // The count goes to 256, so that its first byte is the variant `A`.
  await counter.call("add", { n: 255 }, patient());
  upgrade(longer);
  const older = new Cell(
    counter.client,
    counter.id,
    interfaceOf(Buffer.from(old(wasm.toString("latin1")), "latin1")),
  );

  const outcome = await older.call("add", [{ A: 2 }, new Uint8Array(6)], patient());

  assert.deepEqual(outcome.kind === "replied" && (outcome.reply as unknown[])[0], { A: 3 });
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

test("nor is the reply to a call that named no type, as those of an earlier release do not", async () => {
  const { client } = await behindRelays();
  const { counter, upgrade } = await counterOf(client);
  const outcome = await client.call(counter.id, "add", Uint8Array.of(1, 0, 0, 0, 0, 0, 0, 0), patient());
  assert.equal(outcome.kind, "replied");
  upgrade(signedReply);
  const described = interfaceOf(Buffer.from(signedReply(wasm.toString("latin1")), "latin1"));

  const later = new Cell(client, counter.id, described, { isCurrent: true });

  await assert.rejects(async () => later.decodeOutcome("add", outcome, patient()), { name: "Undecoded" });
});

/** The cell is upgraded when the call has been signed, and before it arrives. It may be put back before the outcome does. */
async function overtakenCall(edit: (text: string) => string, options?: CellOptions, isPutBack = false) {
  const { client, all } = await behindRelays();
  const { counter, upgrade, putBack } = await counterOf(client, options);
  let overtaken: Promise<unknown> | undefined;
  all((request, { forward, askAside }) => {
    if (!isCall(request)) return forward(request);
    overtaken ??= (async () => {
      upgrade(edit);
      if (!isPutBack) return;
      while (storedCount() === 1) await askAside(request);
      putBack();
    })();
    void overtaken.then(() => forward(request));
  });
  return counter.call("add", { n: 1 }, patient()).catch((error) => error);
}

for (const isCurrent of [false, true]) {
  const how = isCurrent ? ", whose interface was said to be current" : "";

  test(`a reply that a new module wrote is not decoded by the types of the old one${how}`, async () => {
    assert.equal((await overtakenCall(signedReply, { isCurrent })).name, "Undecoded");
  });

  test(`nor is it if the old one is put back${how}`, async () => {
    assert.equal((await overtakenCall(signedReply, { isCurrent }, true)).name, "Undecoded");
  });

  test(`a call that an upgrade overtakes is not run by the new module${how}`, async () => {
    const { kind, failure } = await overtakenCall(signed, { isCurrent });

    assert.deepEqual([kind, failure, storedCount()], ["failed", "Invalid", 1]);
  });

  test(`a call that a harmless upgrade overtakes runs once${how}`, async () => {
    const { reply } = await overtakenCall((text) => `${text}\x00\x02\x01x`, { isCurrent });

    assert.deepEqual([reply, storedCount()], [2n, 2]);
  });
}

test("an old client's call is not run by a method that has got its name back with other types", async () => {
  const { counter, upgrade } = await counterOf(new Client(network), { isCurrent: true });
  upgrade((text) => text.replaceAll('"name":"add"', '"name":"sum"').replaceAll("call:add", "call:sum"));
  upgrade((text) => text.replaceAll('["n","u64"]', '["n","i64"]'));

  const { kind } = await counter.call("add", { n: 1 }, patient());

  assert.deepEqual([kind, storedCount()], ["failed", 1]);
});

test("nor is it run, and nothing is read, if only the names of its types have changed", async () => {
  const { counter, upgrade, count } = await counterOf(new Client(network), { isCurrent: true });
  await counter.read(count, patient());
  upgrade(otherNames);

  const { kind } = await counter.call("add", { n: 1 }, patient());

  assert.deepEqual([kind, storedCount()], ["failed", 1]);
  await assert.rejects(counter.read(count, patient()), { name: "InterfaceChanged" });
});

test("a program whose declarations have no names can use a module that has them", async () => {
  const client = new Client(network);
  const { counter } = await counterOf(client);
  for (const [index, isCurrent] of [true, false].entries()) {
    const declarations = interfaceOf(wasm).map(({ named: _, ...plain }) => plain);
    const nameless = new Cell(client, counter.id, declarations, { isCurrent });

    const outcome = await nameless.call("add", { n: 1 }, patient());

    assert.equal(outcome.kind === "replied" && outcome.reply, BigInt(2 + index));
  }
});

test("a watch is marked as stale while the new module cannot be fetched", async () => {
  const { client, all } = await behindRelays();
  const { counter, upgrade, count } = await counterOf(client);
  const updates = counter.watch(count, patient());
  assert.equal((await updates.next()).value.isStale, false);
  all((request, { forward }) => request[4] === QUERY || forward(request));

  upgrade((text) => `${text}\x00\x02\x01x`);

  for await (const { isStale } of updates) if (isStale) return;
  assert.fail("it showed the old state as fresh until it ended");
});

// Bug 204.
test("and also if the links go dark just after it has been fetched", async () => {
  const { client, all } = await behindRelays();
  const { counter, upgrade, count } = await counterOf(client);
  const updates = counter.watch(count, patient());
  assert.equal((await updates.next()).value.isStale, false);
  all((request, { forward }) => request[4] === SUBSCRIBE || forward(request));

  upgrade((text) => `${text}\x00\x02\x01x`);

  for await (const { isStale } of updates) if (isStale) return;
  assert.fail("it showed the old state as fresh until it ended");
});

// The first fix of bug 204 read ahead while it gave the mark.
test("and the state after that mark is not older than a call that was made meanwhile", async () => {
  const { client, all } = await behindRelays();
  const { counter, upgrade, count } = await counterOf(client);
  const updates = counter.watch(count, patient());
  await updates.next();
  all((request, { forward }) => setTimeout(forward, request[4] === SUBSCRIBE ? 1500 : 0, request));
  upgrade((text) => `${text}\x00\x02\x01x`);
  while (!(await updates.next()).value.isStale);
  await new Promise((resolve) => setTimeout(resolve, 2000));

  await counter.call("add", { n: 100 }, patient());

  for await (const { isStale, values } of updates) if (!isStale) return assert.deepEqual(values, [101n]);
  assert.fail("it never showed a fresh state");
});

// Bug 205.
test("a module's fetch from a subnet that is down does not hold up its fetch from another", async () => {
  const [hash, asked] = [blake3(wasm), [] as number[]];
  const read = async (subnet: number) => {
    asked.push(subnet);
    return subnet === 1 ? new Promise(() => {}) : { pages: [{ entries: [{ value: wasm }] }] };
  };
  const modules = Modules.of({ read } as unknown as Client);
  void modules.check(parseCell("1.1.1"), hash, interfaceOf(wasm), {});

  const checked = modules.check(parseCell("0.1.1"), hash, interfaceOf(wasm), {});

  assert.deepEqual(asked, [1, 0]);
  assert.equal(await checked, true);
});

// Bug 207.
test("a call stays in the store while its outcome is being decoded", async () => {
  const user = { secretKey: newSecretKey(), store: fleeting() };
  const [{ client, all }, crash] = [await behindRelays(user), new AbortController()];
  const { counter, upgrade } = await counterOf(client, { isCurrent: true });
  upgrade(signedReply);
  const isDecoding = new Promise((resolve) =>
    all((request, { forward }) => (request[4] === QUERY ? resolve(true) : forward(request))),
  );

  const first = new AbortController();
  const outcome = counter.call("add", { n: 1 }, first);
  await isDecoding;

  const resumed = client.resume(crash);
  const again = resumed.map(({ call }) => counter.resend("add", call, crash));
  assert.equal((await resumed[0]?.outcome)?.kind, "replied");
  first.abort();
  await assert.rejects(outcome, { name: "Undecoded" });
  const left = new Client(network, user).resume({ signal: AbortSignal.abort() });
  await Promise.allSettled(left.map((it) => it.outcome));
  assert.equal(left.length, 1);

  crash.abort();
  await assert.rejects(again[0], { name: "Undecoded" });
  assert.deepEqual(client.resume(patient()), []);
});

// Bug 4009.
test("a proof from before an upgrade is not read with the new types, though those are current", async () => {
  const { counter, upgrade, count } = await counterOf(new Client(network));
  const cached = await counter.prove(count, patient());
  upgrade(otherNames);
  const upgraded = counter.client.seen(0);
  const types = interfaceOf(Buffer.from(otherNames(""), "latin1"));
  const pageOf = (declarations: typeof types) =>
    new Cell(new Client(network, { trustedTimeMs: Date.now() }), counter.id, declarations, {
      isCurrent: true,
    });

  const page = pageOf(types);
  const { stamp } = await page.readRelayed([page.value("count")], cached);

  assert.ok(stamp.height >= upgraded);
  await assert.rejects(pageOf(interfaceOf(wasm)).read(count, patient()), { name: "InterfaceChanged" });
});
