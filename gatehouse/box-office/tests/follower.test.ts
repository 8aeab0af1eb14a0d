// When a page rests, with watches that the test answers.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Follower } from "../shared/follower.ts";

function openInACrowd(t: TestContext) {
  const network = { nowMs: 0, height: 1, buyer: undefined as number | undefined, polls: 0 };
  const event = [{ opens_us: 10n ** 15n }, [], [], undefined, undefined, undefined, 1_000_000];
  const cell = {
    id: { subnet: 0 },
    client: { seen: () => network.height - 1, disconnect() {} },
    ...Object.fromEntries(["value", "map", "entry"].map((view) => [view, (name: string) => name])),
    async *watch([first]: string[]) {
      const values = { terms: event, holders: [network.buyer] }[first];
      if (values) yield { values, isStale: false, stamp: { height: network.height } };
    },
  };
  const session = {
    cell,
    key: new Uint8Array(32),
    nowMs: () => network.nowMs,
    fetchEventProof: () => (network.polls++, new Promise(() => {})),
  };
  const follower = new Follower(session as never, [session.key], () => {}, assert.ifError);
  t.after(() => follower.stop());
  const touchAt = async (nowMs: number) => {
    network.nowMs = nowMs;
    follower.touch();
    await setImmediate();
    return [follower.isResting, follower.number];
  };
  return { network, follower, touchAt };
}

// Bug 4072.
test("a page without an account in a crowd looks again when it is touched", async (t) => {
  const { network, touchAt } = openInACrowd(t);
  assert.deepEqual(await touchAt(0), [true, undefined]);

  Object.assign(network, { height: 2, buyer: 17 });

  assert.deepEqual(await touchAt(1_000), [true, undefined]);
  assert.deepEqual(await touchAt(21_000), [false, 17]);
});

test("a touch that comes too soon is not forgotten", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const { network, follower, touchAt } = openInACrowd(t);
  await touchAt(0);
  Object.assign(network, { height: 2, buyer: 17 });
  await touchAt(1_000);

  t.mock.timers.tick(19_000);
  await setImmediate();

  assert.equal(follower.number, 17);
});

// Bug 4422.
test("a page that rests asks for the event at once when its device wakes", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const { network, touchAt } = openInACrowd(t);
  const pollsAfterATouch = async () => (await touchAt(0), t.mock.timers.tick(1), network.polls);
  await touchAt(0);
  assert.equal(await pollsAfterATouch(), 0);

  const { now } = Date;
  t.mock.method(Date, "now", () => now() + 600_000);

  assert.deepEqual([await pollsAfterATouch(), await pollsAfterATouch()], [1, 1]);
});
