// Reads and watches of several pages, while the user sees newer heights. The gateways are make-believe and honest.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { sized } from "../src/borsh.ts";
import { join, littleEndian } from "../src/bytes.ts";
import { Cell, Client, keys, parseCell, under, type Entry } from "../src/index.ts";
import { gateways, largeState, proofOf, witnessOf, type Asked, type Serve } from "./make-believe.ts";

const CELL = parseCell("0.1.1");
const PREFIX = keys.stored(CELL);
const RANGES = [under(PREFIX)];
const UNAVAILABLE = 9;

/** A cell of two pages, all of whose values are its `seq`. `onLaterPage` is asked before each second page whether to send it, and anything after it. */
async function subnet(t: TestContext, onLaterPage: () => boolean | Promise<boolean>) {
  const states: { witness: ReturnType<typeof largeState>; certificate: Uint8Array }[] = [];
  const certify = (seq: number) => {
    const row = { key: keys.row(CELL), value: join(littleEndian(seq, 8), new Uint8Array(32)) };
    const witness = largeState(row, PREFIX, seq);
    return states.push({ witness, certificate: proofOf(states.length, witness(0, 1)).subarray(0, 130) }) - 1;
  };
  const subscribers: (() => void)[] = [];
  let isSilent = false;
  const serve = async (asked: Asked) => {
    if (asked.kind === "call") return;
    const [from = 0] = asked.start.subarray(PREFIX.length);
    const answer = () => {
      const { witness, certificate } = states.at(asked.at === 2 ? asked.heightMin : -1)!;
      asked.answer(join(certificate, sized(witness(from, from + 8))));
    };
    if (asked.kind === "subscription") subscribers.push(answer);
    if (!isSilent && asked.at === 2 && !(await onLaterPage())) isSilent = true;
    if (!isSilent) answer();
  };
  certify(0);
  const [{ network, close }, stop] = [await gateways(serve), new AbortController()];
  // Only ever reached when a test is failing.
  const timer = setTimeout(() => stop.abort(), 120_000);
  t.after(() => (clearTimeout(timer), stop.abort(), close()));
  const client = new Client(network, { ageMsMax: Infinity, roundTripMs: 2000 });
  const update = () => subscribers.forEach((answer) => answer());
  return { client, certify, update, patient: { signal: stop.signal } };
}

/** Bug 146. `seqAfter` is what the cell has run when the user sees a newer height during that try, if it does. */
for (const [name, seqAfter] of [
  ["of a cell that has run nothing", () => 0],
  ["once, by the user's own call", (tries: number) => (tries === 1 ? 1 : undefined)],
  ["five times in a row", (tries: number) => (tries <= 5 ? tries : undefined)],
] as const)
  for (const kind of ["read", "watch"])
    test(`a long ${kind} does not give an older state as the present one, though it is overtaken ${name}`, async (t) => {
      let [tries, seq] = [0, 0];
      const { client, certify, patient } = await subnet(t, () => {
        const after = seqAfter(++tries);
        if (after !== undefined) client.see(0, certify((seq = after)));
        return true;
      });

      const read = await (kind === "read"
        ? client.readCell(CELL, RANGES, patient)
        : client
            .watch(CELL, RANGES, patient)
            .next()
            .then(({ value }) => value));

      assert.deepEqual(
        read.ranges[0].map(({ value }: { value: Uint8Array }) => value[0]),
        Array(16).fill(read.seq),
      );
      assert.deepEqual([read.isStale, read.stamp.height, read.seq], [false, client.seen(0), seq]);
    });

for (const kind of ["read", "watch"])
  test(`a long ${kind} that is overtaken every time gives nothing`, async (t) => {
    let seq = 0;
    const stop = new AbortController();
    const { client, certify } = await subnet(t, () => {
      client.see(0, certify(++seq));
      if (seq === 8) stop.abort();
      return true;
    });

    if (kind === "read") await assert.rejects(client.readCell(CELL, RANGES, stop), /saw a newer height/);
    else assert.equal((await client.watch(CELL, RANGES, stop).next()).done, true);
  });

test("a long read of a busy cell ends though its user reads a newer height during every try", async (t) => {
  let seq = 0;
  const shortReads: Promise<unknown>[] = [];
  const { client, certify, patient } = await subnet(t, async () => {
    certify(++seq);
    shortReads.push(client.readCell(CELL, [], patient));
    await Promise.race([shortReads.at(-1), sleep(1000)]);
    return true;
  });

  const read = await client.readCell(CELL, RANGES, patient);

  assert.deepEqual([read.isStale, read.stamp.height], [false, client.seen(0)]);
  await Promise.all(shortReads);
});

test("a long watch of a busy cell is not overtaken by its own updates", async (t) => {
  let seq = 0;
  const { client, certify, update, patient } = await subnet(t, () => (certify(++seq), update(), true));

  const { value } = await client.watch(CELL, RANGES, patient).next();

  assert.deepEqual([value.isStale, value.stamp.height], [false, client.seen(0)]);
});

/** Bug 152. */
test("a long watch says that its state is stale when the silence begins between two pages", async (t) => {
  let isSilent = false;
  const { client, certify, update, patient } = await subnet(t, () => !isSilent);
  const updates = client.watch(CELL, RANGES, patient);
  assert.equal((await updates.next()).value.isStale, false);
  isSilent = true;
  certify(1);
  update();

  const { value } = await updates.next();

  assert.deepEqual([value?.isStale, value?.seq], [true, 0]);
});

/** Bug 193. A silence, and then an update that shows the cell unchanged, both give the last state again. */
for (const through of ["client", "cell"])
  test(`a ${through}'s watch never gives back what the application has changed`, async (t) => {
    const { client, certify, update, patient } = await subnet(t, () => true);
    const view = { range: RANGES[0], decode: (entries: Entry[]) => entries, uses: [] };
    const updates =
      through === "client"
        ? client.watch(CELL, RANGES, patient)
        : new Cell(client, CELL, []).watch([view], patient);

    for (const isStale of [false, true, false])
      for (let state; state?.isStale !== isStale;) {
        if (!isStale) (certify(0), update());
        state = (await updates.next()).value;
        const entries: Entry[] = (state.ranges ?? state.values)[0];
        assert.deepEqual(
          entries.map(({ value }) => value[0]),
          Array(16).fill(0),
        );
        entries.pop();
        for (const { value } of entries) value.fill(99);
      }
  });

/** Bug 859. */
test("a cursor goes back to the source that keeps its height, though that has lost a hedge", async (t) => {
  const row = { key: keys.row(CELL), value: new Uint8Array(40) };
  const proof = proofOf(10, witnessOf([row]));
  let keeper: number | undefined;
  const serve: Serve = (asked, _, gateway) => {
    if (asked.kind === "call") return;
    keeper ??= gateway;
    if ((asked.at === 0) !== (gateway === keeper)) asked.answer(proof);
    else if (asked.at === 2) asked.refuse([UNAVAILABLE]);
  };
  const { network, close } = await gateways(serve, undefined, 8);
  t.after(close);
  const [client, signal] = [new Client(network, { ageMsMax: Infinity }), AbortSignal.timeout(120_000)];
  await client.read(0, RANGES, { signal, at: "retained" });
  await client.read(0, RANGES, { signal });

  assert.equal((await client.read(0, RANGES, { signal, at: 10 })).stamp.height, 10);
});

/** Bug 124. The restored chain has run another message with the same `seq`, and all its values are 1 in place of 0. */
for (const how of ["loses its height", "gets the same height of the new chain", "is overtaken", "is watched"])
  test(`a long read joins nothing of a chain that was lost a second ago, if it ${how}`, async (t) => {
    const [row, lostMs] = [{ key: keys.row(CELL), value: new Uint8Array(40) }, Date.now()];
    const gap = [lostMs - 1000, lostMs + 1000].map((ms) => littleEndian(ms * 1000, 8));
    let [chain, update] = [0, () => {}];
    const prove = (height: number, from: number) => {
      const gaps = { key: join([0, 1]), value: join(littleEndian(chain, 4), ...gap.slice(0, 2 * chain)) };
      const witness = join([1, 7, 0], witnessOf([gaps]), largeState(row, PREFIX, chain)(from, from + 8));
      return proofOf(height, witness, undefined, lostMs + 1000 * chain);
    };
    const { network, close } = await gateways((asked) => {
      if (asked.kind === "call") return;
      const [from = 0] = asked.start.subarray(PREFIX.length);
      if (asked.kind === "subscription") update = () => asked.answer(prove(11, 0));
      if (asked.at !== 2 || asked.heightMin === 11 || how === "is watched")
        return asked.answer(prove(10 + chain, from));
      if (how === "is overtaken") (asked.answer(prove(10, from)), client.see(0, 11));
      chain = 1;
      if (how === "loses its height") asked.refuse([UNAVAILABLE]);
      else if (how !== "is overtaken") asked.answer(prove(10, from));
    });
    const [client, stop] = [
      new Client(network, { ageMsMax: Infinity, roundTripMs: 2000 }),
      new AbortController(),
    ];
    t.after(() => (stop.abort(), close()));

    let read;
    if (how === "is watched") {
      const onUnchanged = ({ height }: { height: number }) => assert.equal(height, 10);
      for await (read of client.watch(CELL, RANGES, { signal: stop.signal, onUnchanged })) {
        if (read.stamp.height === 11) break;
        chain = 1;
        update();
      }
    } else read = await client.readCell(CELL, RANGES, { signal: stop.signal });

    assert.deepEqual(
      read!.ranges[0].map(({ value }) => value[0]),
      Array(16).fill(1),
    );
  });

/** Bug 3001. Both chains have blocks of the same dates, and the same `seq`. All of a chain's values are its number. */
for (const isRestored of [false, true])
  test(`a long read that is overtaken ${isRestored ? "starts again after a restore with slow clocks" : "is carried on while its block's maker runs"}`, async (t) => {
    const [row, nowMs] = [{ key: keys.row(CELL), value: new Uint8Array(40) }, Date.now()];
    let [height, laterPages] = [10, 0];
    const { network, close } = await gateways((asked) => {
      if (asked.kind === "call") return;
      const [[from = 0], chain] = [asked.start.subarray(PREFIX.length), Number(isRestored && height === 11)];
      const makers = [
        { key: join([0, 2, 0, 0]), value: join(littleEndian(7, 8), littleEndian(9, 8)) },
        { key: join([0, 2, 0, 1]), value: join(littleEndian(7 + chain, 8), littleEndian(height, 8)) },
      ];
      const witness = join([1, 7, 0], witnessOf(makers), largeState(row, PREFIX, chain)(from, from + 8));
      asked.answer(proofOf(height, witness, undefined, nowMs + height));
      if (asked.at === 2) (laterPages++, client.see(0, (height = 11)));
    });
    t.after(close);
    const client: Client = new Client(network, { ageMsMax: Infinity, roundTripMs: 2000 });

    const read = await client.readCell(CELL, RANGES);

    assert.deepEqual(
      [read.stamp.height, read.ranges[0].map(({ value }) => value[0]), laterPages > 1],
      [11, Array(16).fill(Number(isRestored)), isRestored],
    );
  });
