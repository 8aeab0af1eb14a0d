import assert from "node:assert/strict";
import { test } from "node:test";
import { Reader } from "../src/borsh.ts";
import { Client, traceOf, usageOf } from "../src/index.ts";
import { readFailure } from "../src/wire.ts";
import { deploy, network, patient, tess } from "./network.ts";

test("a failed call's id leads to the line that panicked, and the tenant is billed as `tess usage` says", async () => {
  const client = new Client(network);
  const counter = (await deploy("counter"))(client);
  const filled = await counter.call("add", { n: 2n ** 64n - 1n }, patient());
  const overflowed = await counter.call("add", { n: 1n }, patient());

  const [step, ...others] = await traceOf(client, 1, overflowed.callId, patient());
  const usage = (await usageOf(client, 0, 1, patient()))!;

  assert.deepEqual(
    [step.cell, step.handler, step.caller, others],
    [counter.id, "call:add", client.publicKey, []],
  );
  assert.ok(step.end.kind === "failed");
  assert.match(step.end.detail!, /lib\.rs:\d+: attempt to add with overflow/);
  assert.deepEqual(await traceOf(client, 1, filled.callId, patient()), []);
  const bill = JSON.parse(tess("usage"));
  assert.deepEqual(
    [
      usage.totals.gas,
      usage.totals.messages,
      usage.totals.callBytes,
      usage.levels.storageBytes,
      usage.levels.cells,
    ],
    [BigInt(bill.gas), BigInt(bill.messages), BigInt(bill.call_bytes), bill.quotas.storage_bytes.used, 1],
  );
  assert.equal(await usageOf(client, 0, 9, patient()), undefined);
});

/** Bug 777. */
test("a failure after a committed step is told from one that changed nothing", () => {
  const invalid = (text: string) =>
    readFailure(new Reader(Uint8Array.of(6, text.length, 0, 0, 0, ...new TextEncoder().encode(text))));

  const unfinished = invalid("the call's earlier steps stand, but a later one failed: busy");

  assert.deepEqual(unfinished, { kind: "failed", failure: "Unfinished", detail: "busy" });
  assert.equal(invalid("the tenant has a new owner").failure, "Invalid");
});
