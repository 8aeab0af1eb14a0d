// When a page rests, with watches that the test answers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Follower } from "../shared/follower.ts";

// Bug 4072.
test("a page without an account in a crowd looks again when it is touched", async (t) => {
  const network = { nowMs: 0, height: 1, buyer: undefined as number | undefined };
  const event = [{ opens_us: 10n ** 15n }, [], [], undefined, undefined, undefined, 1_000];
  const cell = {
    id: { subnet: 0 },
    client: { seen: () => network.height - 1, disconnect() {} },
    ...Object.fromEntries(["value", "map", "entry"].map((view) => [view, (name: string) => name])),
    async *watch([first]: string[]) {
      const values = { terms: event, holders: [network.buyer] }[first];
      if (values) yield { values, isStale: false, stamp: { height: network.height } };
    },
  };
  const session = { cell, key: new Uint8Array(32), nowMs: () => network.nowMs };
  const follower = new Follower(session as never, [session.key], () => {}, assert.ifError);
  t.after(() => follower.stop());
  const touchAt = async (nowMs: number) => {
    network.nowMs = nowMs;
    follower.touch();
    await setImmediate();
    return [follower.isResting, follower.number];
  };
  assert.deepEqual(await touchAt(0), [true, undefined]);

  Object.assign(network, { height: 2, buyer: 17 });

  assert.deepEqual(await touchAt(1_000), [true, undefined]);
  assert.deepEqual(await touchAt(21_000), [false, 17]);
});
