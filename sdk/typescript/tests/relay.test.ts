// Proofs that a server carries to users who have no connection.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, keys, only, parseCell, under } from "../src/index.ts";
import { gateways, largeState, proofOf, witnessOf } from "./make-believe.ts";

const CELL = parseCell("0.1.1");
const ROW = { key: keys.row(CELL), value: new Uint8Array(40) };
const ITEM = { key: keys.stored(CELL, "item"), value: Uint8Array.of(42) };
const RANGES = [only(ITEM.key)];

test("a user reads what a server has proved, and dials nobody", async (t) => {
  let dials = 0;
  const { network, close } = await gateways(
    (asked) => asked.kind === "read" && asked.answer(proofOf(10, witnessOf([ROW, ITEM]))),
    () => ++dials > 0,
  );
  t.after(close);
  const options = { trustedTimeMs: Date.now(), ageMsMax: 600_000, roundTripMs: 2000 };
  const [server, user] = [new Client(network, options), new Client(network, options)];

  const read = await user.readRelayed(CELL, RANGES, await server.prove(CELL, RANGES));

  assert.deepEqual([read.ranges[0][0].value[0], read.isStale, user.seen(0), dials], [42, false, 10, 1]);
});

test("a relayed proof that is false, partial, overtaken or old is not given as the present state", async (t) => {
  const { network, close } = await gateways(() => {});
  t.after(close);
  const [user, witness] = [new Client(network, { trustedTimeMs: Date.now() }), witnessOf([ROW, ITEM])];
  const [changed, prefix] = [proofOf(10, witness), keys.stored(CELL)];
  changed[changed.length - 1]++;
  const read = (proof: Uint8Array, ranges = RANGES) => user.readRelayed(CELL, ranges, proof);

  await assert.rejects(read(changed), /does not hash/);
  await assert.rejects(read(proofOf(10, witness, proofOf(9, witness).subarray(82, 130))), /did not sign/);
  await assert.rejects(read(proofOf(10, largeState(ROW, prefix)(0, 8)), [under(prefix)]), /leaves out/);
  await assert.rejects(read(new TextEncoder().encode("<html>Bad gateway")));
  assert.equal(user.seen(0), 0);
  assert.equal((await read(proofOf(10, witness, undefined, Date.now() - 60_000))).isStale, true);
  await assert.rejects(read(proofOf(9, witness)), { name: "Unanswered" });
});
