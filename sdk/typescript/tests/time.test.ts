// Bugs 463 and 843: rules `fresh.asked` and `fresh.ask-again`, against make-believe gateways.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { blake3 } from "@noble/hashes/blake3.js";
import { join, littleEndian } from "../src/bytes.ts";
import { Client, keys, only, parseCell, type ClientOptions } from "../src/index.ts";
import { gateways, proofOf, timeProofOf, witnessOf, type Asked } from "./make-believe.ts";

const HOUR_MS = 3_600_000;
const CELL = parseCell("0.1.1");
const STATE = witnessOf([
  { key: keys.row(CELL), value: new Uint8Array(40) },
  { key: keys.family(1, "lot"), value: join([1, 0, 0, 0, 0, 0]) },
  { key: keys.member(1, "lot", "vase"), value: join([7, 0, 0, 0]) },
]);
const RANGES = [only(keys.row(CELL))];
const { now } = Date;
const within = (ms: number) => ({ signal: AbortSignal.timeout(ms) });

/** Gateways that each show the state of `agoMs(gateway)` ago. One that is behind cannot tell the time. The subnet's clock runs with the test's. */
async function subnet(t: TestContext, agoMs: (gateway: number) => number, count = 3) {
  const [counts, stop] = [{ dials: 0 }, new AbortController()];
  const heightOf = (gateway: number) => (agoMs(gateway) ? 10 : 20);
  const { network, time, close } = await gateways(
    (asked, _, gateway) => {
      if (asked.kind === "call") return;
      const answer = () => asked.answer(proofOf(heightOf(gateway), STATE, undefined, now() - agoMs(gateway)));
      answer();
      if (asked.kind === "read") return;
      const updates = setInterval(answer, 500);
      t.after(() => clearInterval(updates));
    },
    () => ++counts.dials > 0,
    count,
  );
  time.tell = (salt, answer, gateway) => void (agoMs(gateway) || answer(timeProofOf(20, salt, now())));
  t.after(() => (stop.abort(), close()));
  const client = (options?: ClientOptions) => new Client(network, options);
  return { time, counts, client, stop: { signal: stop.signal } };
}

for (const count of [1, 3])
  test(`nothing is current that ${count} gateways replay, though the date is set back to match`, async (t) => {
    const { client, stop } = await subnet(t, () => HOUR_MS, count);
    t.mock.method(Date, "now", () => now() - HOUR_MS);
    const reader = client();
    // A busy machine needs longer to verify a proof.
    const read = async (ms = 3000): Promise<boolean> =>
      reader.read(0, RANGES, within(ms)).then(
        ({ isStale }) => isStale,
        () => read(2 * ms),
      );

    const [isStale, update] = await Promise.all([
      read(),
      reader.watch(CELL, [], stop).next(),
      assert.rejects(reader.named(1, "lot", "vase", within(5000)), { name: "Unanswered" }),
    ]);

    assert.deepEqual([isStale, update.value.isStale], [true, true]);
  });

test("one honest gateway is enough, beside one that replays an old answer to a time request", async (t) => {
  const { client, time } = await subnet(t, (gateway) => (gateway < 2 ? HOUR_MS : 0));
  const { tell } = time;
  let heardLie!: () => void;
  const lie = new Promise<void>((resolve) => (heardLie = resolve));
  time.tell = (salt, answer, gateway) =>
    gateway
      ? void lie.then(() => tell(salt, answer, gateway))
      : answer(timeProofOf(10, new Uint8Array(32), now() - HOUR_MS));
  t.mock.method(Date, "now", () => now() - HOUR_MS);

  const reader = client({ onTrouble: ({ detail }) => /lacks the request's salt/.test(detail) && heardLie() });
  const { stamp } = await reader.read(0, RANGES, within(120_000));

  assert.equal(stamp.height, 20);
});

for (const kind of ["read", "watch"])
  test(`a ${kind} gets past gateways that all replay states, and pass on requests for the time`, async (t) => {
    const answerAt = (height: number, agoMs: number) => (asked: Asked) =>
      asked.kind !== "call" && asked.answer(proofOf(height, STATE, undefined, now() - agoMs));
    const [liars, replicas] = [
      await gateways(answerAt(10, HOUR_MS)),
      await gateways(answerAt(20, 0), undefined, 4),
    ];
    for (const { time } of [liars, replicas]) time.tell = (salt, answer) => answer(timeProofOf(20, salt));
    liars.network.subnets[0].members = replicas.network.gateways!.map((api) => ({ api }));
    const client = new Client(liars.network);
    t.after(() => (client.disconnect(), liars.close(), replicas.close()));

    const watch = client.watch(CELL, [], within(120_000));
    t.after(() => watch.return(undefined));
    const { stamp } =
      kind === "read" ? await client.read(0, RANGES, within(120_000)) : (await watch.next()).value;

    assert.equal(stamp.height, 20);
  });

test("a salt may be folded with those of other clients", async (t) => {
  const { client, time } = await subnet(t, () => 0);
  const [first, second] = [1, 2].map((byte) => new Uint8Array(32).fill(byte));
  time.tell = (salt, answer) => {
    const root = blake3(join(blake3(join(first, salt)), second));
    answer(join(littleEndian(2, 4), [1], first, [0], second, timeProofOf(20, root).subarray(4)));
  };

  assert.equal((await client().named(1, "lot", "vase", within(120_000)))?.number, 7);
});

test("an answer that is held back does not make an old state look fresh", async (t) => {
  let stoppedMs: number | undefined;
  const { network, time, close } = await gateways(
    (asked) => asked.kind !== "call" && asked.answer(proofOf(20, STATE, undefined, (stoppedMs ??= now()))),
  );
  t.after(close);
  time.tell = (salt, answer) => void setTimeout(answer, 3000, timeProofOf(20, salt, stoppedMs)).unref();
  const client = new Client(network);
  await client.read(0, RANGES, within(120_000));

  assert.equal((await client.read(0, RANGES, within(120_000))).isStale, true);
});

test("a page with the shop's time asks nothing, and after a sleep asks once for all its watches", async (t) => {
  const { client, time, stop } = await subnet(t, () => 0);
  // The age allows for a busy machine.
  const page = client({ trustedTimeMs: now(), ageMsMax: 600_000 });
  const watches = [0, 1, 2, 3].map(() => page.watch(CELL, [], stop));
  await Promise.all([page.read(0, RANGES), page.named(1, "lot", "vase"), ...watches.map((it) => it.next())]);
  assert.deepEqual(time.salts, []);

  t.mock.method(Date, "now", () => now() + HOUR_MS);
  const reads = await Promise.all(watches.map(() => page.read(0, RANGES, within(120_000))));
  await sleep(1500);

  assert(reads.every(({ isStale }) => !isStale));
  assert.equal(new Set(time.salts).size, 1);
});

test("a stalled subnet gets one salt from a page, once at each gateway", async (t) => {
  const { client, time, stop } = await subnet(t, () => HOUR_MS);
  const [page, beganMs] = [client({ trustedTimeMs: now() }), performance.now()];

  await Promise.all([0, 1, 2, 3].map(() => page.watch(CELL, [], stop).next()));
  for (let i = 0; i < 10; i++) assert((await page.read(0, RANGES, within(120_000))).isStale);

  const saltsMax = Math.ceil((performance.now() - beganMs) / 30_000);
  assert(time.salts.length > 0 && time.salts.length <= 3 * saltsMax, `${time.salts.length} requests`);
});

test("the trusted time counts from before the client derives its key", (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const members = [{ api: "127.0.0.1:1" }];
  const network = { id: "00".repeat(8), subnets: [{ certifying: { key: "" }, members }] };

  const client = new Client(network, {
    trustedTimeMs: 5000,
    get secretKey() {
      nowMs = 400;
      return new Uint8Array(32);
    },
  });

  assert.equal(client.timeMs(0), 5400);
});
