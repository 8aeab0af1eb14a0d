// Whether a page is told that a restore has lost the last block that it heard of. The browser and the chain are stand-ins.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { restoreCount, watchForRestores } from "../pages/restore-notice.ts";
import type { Session } from "../shared/session.ts";

const LOST_US = 1_800_000_000_000_000;

/** The restored chain's first block is dated `laterUs` after the lost one. */
async function isTold(t: TestContext, laterUs: number): Promise<boolean> {
  const items = new Map<string, string>();
  const localStorage = { getItem: (name: string) => items.get(name) ?? null, setItem: items.set.bind(items) };
  for (const [name, value] of Object.entries({ localStorage, location: { reload() {} } }))
    Object.defineProperty(globalThis, name, { value, configurable: true });
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const gaps = Buffer.alloc(20);
  gaps.writeUInt32LE(1);
  gaps.writeBigUInt64LE(BigInt(LOST_US - 60_000_000), 4);
  gaps.writeBigUInt64LE(BigInt(LOST_US + laterUs), 12);
  const client = { read: async () => ({ pages: [{ entries: [{ value: new Uint8Array(gaps) }] }] }) };
  const session = { cell: { client, id: {} }, key: new Uint8Array(32), welcome: { network: { id: "00" } } };
  const heard = { isCutOff: false, hasStake: true, timeUs: 0 };

  watchForRestores(session as unknown as Session, () => heard);
  for (heard.timeUs of [LOST_US, LOST_US + laterUs]) {
    t.mock.timers.tick(1_000);
    await setImmediate();
  }
  return restoreCount() > 0;
}

// Bug 4056.
test("a page is told of a restore whose pause the clocks show", async (t) => {
  assert(await isTold(t, 6_000_000));
});

// What is left of bug 4056.
test("open bug: a page is not told of a restore whose pause slow clocks hide", async (t) => {
  assert(!(await isTold(t, 4_000_000)));
});
