// Calls that outlast their records, their waits or their page. The gateways are make-believe and honest.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { join, littleEndian, toHex } from "../src/bytes.ts";
import { Client, keys, newSecretKey, parseCell, publicKeyOf } from "../src/index.ts";
import { fleeting } from "../src/memory.ts";
import { chunkOf, gateways, messageOf, NOT_ACCEPTED, OUTCOMES, proofOf, witnessOf } from "./make-believe.ts";

const [CELL, NOTHING] = [parseCell("0.1.1"), new Uint8Array()];
const [NONCE_USED, SUSPENDED] = [join([6], littleEndian(1, 8)), join([14])];
const [NONCE_EARLY, UNAVAILABLE] = [join([7], littleEndian(0, 8)), join([9])];

const shown = (id: Uint8Array, reply?: Uint8Array) =>
  join([OUTCOMES], proofOf(10, witnessOf([chunkOf(10, id, reply)])));
const rejected = (id: Uint8Array, why: Uint8Array) => join([NOT_ACCEPTED], id, why);

/** One user, whose first nonce is used by the time that it is read. `visit` makes a client, as a reload does. */
async function user(t: TestContext, respond: (id: Uint8Array) => Uint8Array, store = fleeting()) {
  const [secretKey, stop] = [newSecretKey(), new AbortController()];
  const state = proofOf(
    10,
    witnessOf([{ key: keys.nonce(CELL, publicKeyOf(secretKey)), value: littleEndian(1, 8) }]),
  );
  const { network, close } = await gateways((asked, send) =>
    asked.kind === "call" ? send(messageOf([respond(asked.id)])) : asked.answer(state),
  );
  // Only ever reached when a test is failing.
  const timer = setTimeout(() => stop.abort(), 120_000);
  t.after(() => (clearTimeout(timer), stop.abort(), close()));
  const until = async (isSo: () => boolean) => {
    while (!isSo()) await sleep(20, undefined, stop);
  };
  const visit = () => new Client(network, { secretKey, store, isNewKey: true, ageMsMax: Infinity });
  return { visit, until, patient: { signal: stop.signal } };
}

/** Bug 147. Honest replicas say `NonceUsed` of a call that has waited 90 s for another subnet. */
for (const [kind, why] of [
  ["NonceUsed", NONCE_USED],
  ["Suspended", SUSPENDED],
] as const)
  for (const isReloaded of [false, true])
    test(`an accepted call gets its verdict though all say ${kind} meanwhile${isReloaded ? ", and after a reload" : ""}`, async (t) => {
      let [isAccepted, rejections] = [false, 0];
      const { visit, until, patient } = await user(t, (id) =>
        !isAccepted ? shown(id) : ++rejections <= 5 ? rejected(id, why) : shown(id, NOTHING),
      );
      const [client, reload] = [visit(), new AbortController()];
      let outcome = client.call(CELL, "add", NOTHING, isReloaded ? reload : patient);
      await until(() => client.seen(0) === 10);
      isAccepted = true;
      if (isReloaded) {
        reload.abort();
        await assert.rejects(outcome, { state: "pending" });
        [{ outcome }] = visit().resume(patient);
      }

      assert.equal((await outcome).kind, "replied");

      assert.deepEqual(visit().resume(), []);
    });

test("an accepted call is forgotten once its application has found that it is over", async (t) => {
  let isAccepted = false;
  const { visit, until, patient } = await user(t, (id) =>
    isAccepted ? rejected(id, NONCE_USED) : shown(id),
  );
  const [client, answers] = [visit(), [true, false]];
  const outcome = client.call(CELL, "add", NOTHING, { ...patient, isUnderWay: async () => answers.shift()! });
  await until(() => client.seen(0) === 10);
  isAccepted = true;

  await assert.rejects(outcome, { state: "pending", rejection: { kind: "NonceUsed", lasting: true } });

  assert.deepEqual([answers, visit().resume()], [[], []]);
});

/** Bug 150. The second call is made while the first is still being sent, and is early until the first has run. */
for (const [name, why] of [
  ["its wait ends", UNAVAILABLE],
  ["it is turned away", SUSPENDED],
] as const)
  test(`a call is not stuck behind an earlier one that is given up because ${name}`, async (t) => {
    let first: string | undefined;
    let [isBack, hasFirstRun, hasSecondCome] = [false, false, false];
    const { visit, until, patient } = await user(t, (id) => {
      const isFirst = toHex(id) === (first ??= toHex(id));
      hasSecondCome ||= !isFirst;
      if (!isBack) return rejected(id, isFirst && hasSecondCome ? why : UNAVAILABLE);
      hasFirstRun ||= isFirst;
      return hasFirstRun ? shown(id, NOTHING) : rejected(id, NONCE_EARLY);
    });
    const [client, short] = [visit(), new AbortController()];
    const givenUp = assert.rejects(client.call(CELL, "add", NOTHING, short), { name: "NoOutcome" });
    await until(() => first !== undefined);
    const second = client.call(CELL, "add", NOTHING, patient);
    await until(() => hasSecondCome);
    if (why === UNAVAILABLE) short.abort();
    await givenUp;

    isBack = true;

    assert.equal((await second).kind, "replied");
  });

/** Bug 162. The gateways have no verdict until the test says so. */
test("a burst of calls is signed only as fast as verdicts come, and all of it is answered", async (t) => {
  let isBack = false;
  const { visit, until, patient } = await user(t, (id) =>
    isBack ? shown(id, NOTHING) : rejected(id, UNAVAILABLE),
  );
  const client = visit();
  const stored = () =>
    visit()
      .resume({ signal: AbortSignal.abort() })
      .map(({ outcome }) => outcome.catch(() => {})).length;

  const outcomes = Promise.all(Array.from({ length: 140 }, () => client.call(CELL, "add", NOTHING, patient)));

  outcomes.catch(() => {});
  await until(() => stored() > 0);
  assert.equal(stored(), 128);
  isBack = true;
  assert((await outcomes).every(({ kind }) => kind === "replied"));
});

/** Bug 162. It counts calls and turns of the event loop, and not time. */
test("so is a burst over many cells, which holds up neither the thread nor a call to another cell", async (t) => {
  let isBack = false;
  const { visit, until, patient } = await user(t, (id) =>
    isBack ? shown(id, NOTHING) : rejected(id, UNAVAILABLE),
  );
  const [client, other] = [visit(), visit()];
  const stored = () =>
    other
      .resume({ signal: AbortSignal.abort() })
      .map(({ call, outcome }) => (outcome.catch(() => {}), call.cell.number));
  const callTo = (number: number) => client.call({ ...CELL, number }, "add", NOTHING, patient);
  const atFirstTurn = sleep(0).then(stored);

  const outcomes = Array.from({ length: 280 }, (_, i) => callTo(1 + (i % 8)));

  Promise.all(outcomes).catch(() => {});
  assert.equal((await atFirstTurn).length, 128);
  await until(() => stored().length >= 256);
  outcomes.push(callTo(9));
  await until(() => stored().includes(9));
  assert(stored().length <= 256 + 9, `${stored().length} calls`);
  isBack = true;
  assert((await Promise.all(outcomes)).every(({ kind }) => kind === "replied"));
});

/** Bug 143. The durable copy is locked, as by a tab that is paused in a transaction. */
test("a call that waits for its store ends with its signal, and is never stored or sent", async (t) => {
  const [saved, sent, short] = [new Map<string, string>(), new Set<string>(), new AbortController()];
  let [unlock, isWaiting, ending] = [() => {}, false, ""];
  const unlocked = new Promise<void>((resolve) => (unlock = resolve));
  const everSaved = new Set<string>();
  const { visit, until, patient } = await user(t, (id) => (sent.add(toHex(id)), shown(id, NOTHING)), {
    ...fleeting(),
    async save(key, change) {
      isWaiting = true;
      await unlocked;
      const value = change(saved.get(key) ?? null);
      saved.set(key, value);
      if (key.endsWith(".calls") && value) everSaved.add(value);
      return value;
    },
  });
  const client = visit();
  client.call(CELL, "add", NOTHING, short).catch((error) => (ending = error.name));
  await until(() => isWaiting);

  short.abort();

  await sleep(0);
  assert.equal(ending, "Unanswered");
  unlock();
  assert.equal((await client.call(CELL, "add", NOTHING, patient)).kind, "replied");
  assert.deepEqual([everSaved.size, sent.size], [1, 1]);
});

/** Bug 150. Both calls are accepted, and get their verdicts when the test says so. */
test("a call that a later one took over stays in the store once it is accepted", async (t) => {
  let first: string | undefined;
  let [isBack, isFirstOver] = [false, false];
  const { visit, until, patient } = await user(t, (id) => {
    if (toHex(id) !== (first ??= toHex(id))) return isFirstOver ? shown(id, NOTHING) : shown(id);
    return !isBack ? rejected(id, UNAVAILABLE) : shown(id, isFirstOver ? NOTHING : undefined);
  });
  const [client, short] = [visit(), new AbortController()];
  const givenUp = client.call(CELL, "add", NOTHING, short).catch((error) => error);
  await until(() => first !== undefined);
  short.abort();
  const { call } = await givenUp;
  isBack = true;
  const second = client.call(CELL, "add", NOTHING, patient);
  const stateOfFirst = () =>
    visit()
      .resend(call, { signal: AbortSignal.abort() })
      .catch(({ state }) => state);
  while ((await stateOfFirst()) !== "pending") await sleep(20, undefined, patient);

  isFirstOver = true;

  await second;
  // A client that still listened for the first would ask again within this time.
  await sleep(4000);
  const resumed = client.resume(patient);
  assert.deepEqual(
    resumed.map(({ call }) => toHex(call.id)),
    [first],
  );
  assert.equal((await resumed[0].outcome).kind, "replied");
});

/** Bugs 150 and 195. */
for (const isReloaded of [false, true])
  test(`the verdict of a call that ran with a later one is told by resume${isReloaded ? " after a reload" : ""}`, async (t) => {
    let isBack = false;
    const { visit, patient } = await user(t, (id) => (isBack ? shown(id, NOTHING) : rejected(id, SUSPENDED)));
    const client = visit();
    const { call } = await client.call(CELL, "add", NOTHING, patient).catch((error) => error);
    isBack = true;
    for (let later = 0; later < 3; later++) await client.call(CELL, "add", NOTHING, patient);

    const resumed = (isReloaded ? visit() : client).resume(patient);

    assert.deepEqual(
      resumed.map((it) => toHex(it.call.id)),
      [toHex(call.id)],
    );
    assert.equal((await resumed[0].outcome).kind, "replied");
    assert.deepEqual(visit().resume(), []);
  });

test("a program that never resumes keeps only the last 128 of such calls", async (t) => {
  const { visit, patient } = await user(t, (id) => shown(id, NOTHING));
  const client = visit();
  for (let givenUp = 0; givenUp < 130; givenUp++) {
    const short = new AbortController();
    const call = client.call(CELL, "add", NOTHING, { signal: short.signal, onStored: () => short.abort() });
    await assert.rejects(call, { name: "NoOutcome" });
    if (givenUp % 10 === 9) await client.call(CELL, "add", NOTHING, patient);
  }
  await client.call(CELL, "add", NOTHING, patient);

  while (visit().stored().length > 128) await sleep(20, undefined, patient);
  assert.equal(visit().stored().length, 128);
});

test("a call whose checks outlast the default wait still has time to be stored", async (t) => {
  const store = { ...fleeting(), save: async (_: string, change: (old: null) => string) => change(null) };
  const { visit } = await user(t, (id) => shown(id, NOTHING), store);
  const first = new AbortController();
  t.mock.method(AbortSignal, "timeout", () => first.signal, { times: 1 });
  const ready = sleep(0).then(() => void first.abort());

  assert.equal((await visit().call(CELL, "add", NOTHING, { ready })).kind, "replied");
});

/** Bug 2004. */
test("a watch refuses an interval that cannot be sent", async (t) => {
  const client = (await user(t, shown)).visit();
  for (const everyMs of [NaN, Infinity, -1, 2 ** 32])
    assert.throws(() => client.watch(CELL, [], { everyMs }), RangeError);
});

/** Bug 2000. */
test("a discarded call is not sent again, and its nonce is not taken if it has been used", async (t) => {
  const sent: string[] = [];
  let isLeft = false;
  const { visit, until, patient } = await user(
    t,
    (id) => (sent.push(toHex(id)), isLeft ? shown(id, NOTHING) : rejected(id, UNAVAILABLE)),
  );
  const closing = new AbortController();
  const left = visit().call(CELL, "add", NOTHING, closing);
  await until(() => sent.length > 0);
  closing.abort();
  await assert.rejects(left);
  isLeft = true;

  const [client, nonces] = [visit(), [] as number[]];
  client.discard(client.stored()[0]);
  assert.deepEqual(client.stored(), []);
  await client.call(CELL, "add", NOTHING, { ...patient, onStored: ({ nonce }) => nonces.push(nonce) });

  assert.deepEqual(nonces, [1]);
});

// Bug 4049.
test("calls that wait for one subnet take no room from those to another", async (t) => {
  const { network, close } = await gateways(() => {});
  const stop = new AbortController();
  t.after(() => (stop.abort(), close()));
  const client = new Client(
    { ...network, subnets: [network.subnets[0], network.subnets[0]] },
    { isNewKey: true },
  );
  const call = (subnet: number, number: number) =>
    void client.call({ ...CELL, subnet, number }, "add", NOTHING, stop).catch(() => {});
  const signedFor = async (subnet: number, count: number) => {
    const signal = AbortSignal.timeout(25_000);
    while (client.stored().filter(({ cell }) => cell.subnet === subnet).length < count)
      await sleep(20, undefined, { signal });
  };
  for (let i = 0; i < 280; i++) call(1, 1 + (i % 8));
  await signedFor(1, 256);

  for (let i = 0; i < 10; i++) call(0, 1);

  await signedFor(0, 10);
});
