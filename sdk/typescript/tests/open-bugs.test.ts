// Each test passes for as long as its bug shows. The gateways are make-believe.

import assert from "node:assert/strict";
import { test } from "node:test";
import { join } from "../src/bytes.ts";
import { Client, keys, under } from "../src/index.ts";
import { gateways, proofOf, witnessOf } from "./make-believe.ts";

const MEMBER = keys.member(1, "lot", "vase");

test("open bug 843: a client that can judge no proof's age takes a member from a proof that is an hour old", async (t) => {
  const family = { key: keys.family(1, "lot"), value: join([1, 0, 0, 0, 0, 0]) };
  const member = { key: MEMBER, value: join([7, 0, 0, 0]) };
  const old = proofOf(10, witnessOf([family, member]), undefined, Date.now() - 3_600_000);
  const { network, close } = await gateways(
    (asked) => asked.kind !== "call" && asked.answer(old),
    undefined,
    1,
  );
  t.after(close);

  const cell = await new Client(network).named(1, "lot", "vase");

  assert.equal(cell?.number, 7, "bug 843 has gone");
});

test("open bug 124: a read at a retained height is given a restored chain's state of that height", async (t) => {
  const lostMs = Date.now();
  const [lost, restored] = [0, 1].map((chain) =>
    proofOf(10, witnessOf([{ key: MEMBER, value: join([chain]) }]), undefined, lostMs + 1000 * chain),
  );
  let proof = lost;
  const { network, close } = await gateways((asked) => asked.kind !== "call" && asked.answer(proof));
  t.after(close);
  const client = new Client(network, { ageMsMax: Infinity });
  const first = await client.read(0, [under(MEMBER)], { at: "retained" });

  proof = restored;
  const second = await client.read(0, [under(MEMBER)], { at: first.stamp.height });

  const values = [first, second].map(({ pages }) => pages[0].entries[0].value[0]);
  assert.deepEqual(values, [0, 1], "bug 124 has gone");
});
