// Each test passes for as long as its bug shows. The gateways are make-believe.

import assert from "node:assert/strict";
import { test } from "node:test";
import { join } from "../src/bytes.ts";
import { Client, keys } from "../src/index.ts";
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
