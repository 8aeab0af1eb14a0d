// Bug 124. A restored chain has the same heights as the lost one. The gateways are make-believe.

import assert from "node:assert/strict";
import { test } from "node:test";
import { join } from "../src/bytes.ts";
import { Client, keys, under } from "../src/index.ts";
import { gateways, proofOf, witnessOf } from "./make-believe.ts";

const KEY = keys.member(1, "lot", "vase");

test("a read at a retained height is not given a restored chain's state of that height", async (t) => {
  const lostMs = Date.now();
  const [lost, restored] = [0, 1].map((chain) =>
    proofOf(10, witnessOf([{ key: KEY, value: join([chain]) }]), undefined, lostMs + 1000 * chain),
  );
  let proof = lost;
  const { network, close } = await gateways((asked) => asked.kind !== "call" && asked.answer(proof));
  t.after(close);
  const client = new Client(network, { ageMsMax: Infinity });
  const first = await client.read(0, [under(KEY)], { at: "retained" });

  proof = restored;
  const second = client.read(0, [under(KEY)], { at: first.stamp.height });

  await assert.rejects(second, { name: "CursorExpired" });
});

/** Bug 3001. With slow clocks, block time rises by one tick a block, so two restores of one backup give the same dates. */
test("a read at a retained height is not given a restored chain's state of the same height and date", async (t) => {
  const nowMs = Date.now();
  const [lost, restored] = [0, 1].map((chain) =>
    proofOf(
      10,
      witnessOf([{ key: KEY, value: join([chain]) }]),
      undefined,
      nowMs,
      new Uint8Array(32).fill(chain),
    ),
  );
  let proof = lost;
  const { network, close } = await gateways((asked) => asked.kind !== "call" && asked.answer(proof));
  t.after(close);
  const client = new Client(network, { ageMsMax: Infinity });
  await client.read(0, [under(KEY)], { at: "retained" });

  proof = restored;

  await assert.rejects(client.read(0, [under(KEY)], { at: 10 }), { name: "CursorExpired" });
});
