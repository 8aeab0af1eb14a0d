// Whether a page is told that a restore has lost the last block that it heard of. The browser and the chain are stand-ins.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { restoreCount, watchForRestores } from "../pages/restore-notice.ts";
import type { Session } from "../shared/session.ts";

const LOST_US = 1_800_000_000_000_000;

const LOST_HEIGHT = 500;

function listOf(...pair: number[]): Uint8Array {
  const row = Buffer.alloc(20);
  row.writeUInt32LE(1);
  pair.forEach((it, at) => row.writeBigUInt64LE(BigInt(it), 4 + 8 * at));
  return new Uint8Array(row);
}

/**
 * The page hears of one block, and then of another. It is dated `laterUs` after it, and comes `deviceMs` later by the device's clock.
 * The chain has `forksAtFirst`, and then each of the `states`.
 */
async function isTold(
  t: TestContext,
  [laterUs, deviceMs, forksAtFirst]: [number, number, Uint8Array?],
  ...states: { gaps?: Uint8Array; forks?: Uint8Array; suspicion?: Uint8Array }[]
): Promise<boolean> {
  const items = new Map<string, string>();
  const localStorage = { getItem: (name: string) => items.get(name) ?? null, setItem: items.set.bind(items) };
  for (const [name, value] of Object.entries({
    localStorage,
    location: { reload() {} },
    addEventListener() {},
  }))
    Object.defineProperty(globalThis, name, { value, configurable: true });
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  let state: (typeof states)[number] = { forks: forksAtFirst };
  const page = (value?: Uint8Array) => ({ entries: value ? [{ value }] : [] });
  const client = { read: async () => ({ pages: [state.gaps, state.forks, state.suspicion].map(page) }) };
  const session = { cell: { client, id: {} }, key: new Uint8Array(32), welcome: { network: { id: "00" } } };
  const heard = { isCutOff: false, hasStake: true, timeUs: LOST_US, height: LOST_HEIGHT };
  const wait = (ms: number) => (t.mock.timers.tick(ms), setImmediate());

  watchForRestores(
    session as unknown as Session,
    () => heard,
    () => [],
  );
  await wait(1_000);
  await wait(deviceMs - 1_000);
  Object.assign(heard, { timeUs: LOST_US + laterUs, height: 2 * LOST_HEIGHT });
  for (state of states) await wait(1_000);
  return restoreCount() > 0;
}

// Bug 4056.
for (const [clocks, deviceMs] of [
  ["the clocks show", 61_000],
  ["only the nodes' clocks show", 1_000],
] as const)
  test(`a page is told of a restore whose pause ${clocks}`, async (t) => {
    assert(
      await isTold(t, [6_000_000, deviceMs], { gaps: listOf(LOST_US - 60_000_000, LOST_US + 6_000_000) }),
    );
  });

test("and of one whose pause slow clocks hide, once the subnet is sure of it", async (t) => {
  const forks = listOf(LOST_HEIGHT - 90, LOST_HEIGHT + 1);
  assert(await isTold(t, [4_000_000, 61_000], { suspicion: Uint8Array.of(0) }, { forks }));
});

test("and of one that has lost only what the page did after its last block", async (t) => {
  const [gaps, forks] = [listOf(LOST_US + 1, LOST_US + 60_000_000), listOf(LOST_HEIGHT + 2, LOST_HEIGHT + 2)];
  assert(await isTold(t, [60_000_000, 61_000], { gaps, forks }));
});

test("also if that has happened by the time that it first reads the forks", async (t) => {
  const forks = listOf(LOST_HEIGHT + 2, LOST_HEIGHT + 2);
  assert(await isTold(t, [60_000_000, 61_000, forks], { forks }));
});

// Bug 4721.
test("and of one from a backup far below its last block, whose pause slow clocks hide", async (t) => {
  assert(await isTold(t, [4_000_000, 61_000], { forks: listOf(LOST_HEIGHT - 90, LOST_HEIGHT - 89) }));
});

test("but not of a mere outage, nor of a restore from before its last block", async (t) => {
  const [gaps, forks] = [listOf(LOST_US, LOST_US + 60_000_000), listOf(LOST_HEIGHT, LOST_HEIGHT)];
  assert(!(await isTold(t, [60_000_000, 61_000, forks], { gaps, forks })));
});
