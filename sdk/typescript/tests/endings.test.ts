// Rules `calls.one-record` and `end.one-way`: whatever fails, a client tells the truth about a call, and the next goes through.

import assert from "node:assert/strict";
import { getEventListeners, setMaxListeners } from "node:events";
import { mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fromHex, join, littleEndian, toHex } from "../src/bytes.ts";
import { parseCall, senderOf, signCall, type Call } from "../src/call.ts";
import { Cell, Client, keys, NoOutcome, parseCell, publicKeyOf, type Store } from "../src/index.ts";
import { folder } from "../src/folder.ts";
import { fleeting, merged } from "../src/memory.ts";
import { Sources } from "../src/sources.ts";
import {
  chunkOf,
  gateways,
  messageOf,
  NOT_ACCEPTED,
  OUTCOMES,
  proofOf,
  timeProofOf,
  witnessOf,
  type Asked,
} from "./make-believe.ts";

setMaxListeners(0);
const [CELL, NOTHING] = [parseCell("0.1.1"), new Uint8Array()];
const [KEY, OTHER_KEY] = [1, 2].map((byte) => new Uint8Array(32).fill(byte));
const [NONCE_USED, NONCE_EARLY, UNAVAILABLE, SUSPENDED] = [6, 7, 9, 14];
const GIVEN_UP = { signal: AbortSignal.abort() };

/** A subnet that runs each sender's calls once, in the order of their nonces. A request is dropped if `intercept` returns true. */
async function subnet(t: TestContext) {
  const ran: Call[] = [];
  const nextOf = (sender: Uint8Array) => ran.filter((call) => toHex(senderOf(call)) === toHex(sender)).length;
  const respond = (bytes: Uint8Array) => {
    const call = parseCall(new Uint8Array(bytes));
    const next = nextOf(senderOf(call));
    if (call.nonce === next) ran.push(call);
    if (ran.some(({ id }) => toHex(id) === toHex(call.id)))
      return join([OUTCOMES], proofOf(10, witnessOf([chunkOf(10, call.id, NOTHING)])));
    return join(
      [NOT_ACCEPTED],
      call.id,
      [call.nonce < next ? NONCE_USED : NONCE_EARLY],
      littleEndian(next, 8),
    );
  };
  const states: Uint8Array[] = [];
  const { network, time, close } = await gateways((asked, send, gateway) => {
    if (it.intercept(asked, (response) => send(messageOf([response])), gateway)) return;
    if (asked.kind === "call") return send(messageOf([respond(asked.bytes)]));
    const [key, next] = [keys.nonce(CELL, publicKeyOf(KEY)), nextOf(publicKeyOf(KEY))];
    asked.answer((states[next] ??= proofOf(10, witnessOf([{ key, value: littleEndian(next, 8) }]))));
  });
  const stop = new AbortController();
  // Only ever reached when a test is failing.
  const timer = setTimeout(() => stop.abort(), 600_000);
  t.after(() => (clearTimeout(timer), stop.abort(), close()));
  const it = {
    ...{ ran, respond, time, patient: { signal: stop.signal } },
    intercept: (_asked: Asked, _send: (response: Uint8Array) => void, _gateway: number): unknown => false,
    tab: (store: Store = fleeting(), isNewKey = true) =>
      new Client(network, { secretKey: KEY, store, isNewKey, ageMsMax: Infinity }),
    sign: (key: Uint8Array, nonce: number, cell = CELL) =>
      signCall(key, fromHex(network.id), { cell, nonce, method: "pay", args: NOTHING }),
    item: (name: string) => `tess.${network.id}.${toHex(publicKeyOf(KEY))}.${name}`,
    /** A store that holds a full window of calls that were given up. */
    fullStore(): Store {
      const [store, calls] = [fleeting(), Array.from({ length: 128 }, (_, nonce) => it.sign(KEY, nonce))];
      store.setItem(it.item("calls"), calls.map(({ bytes }) => toHex(bytes)).join(" "));
      return store;
    },
    async until(isSo: () => unknown) {
      while (!isSo()) await sleep(10, undefined, stop);
    },
  };
  return it;
}

for (const hasDurableCopy of [false, true])
  for (const fault of ["fails", "takes effect and then fails", "fails, and so do all later ones"])
    test(`each step of a call ${fault}, in a store ${hasDurableCopy ? "with" : "without"} a durable copy`, async (t) => {
      const net = await subnet(t);
      // The last round is the first in which the call ends before the step that would fail.
      for (let [failing, steps] = [0, 0]; failing <= steps; failing++) {
        const [items, disk, wait] = [
          new Map<string, string>(),
          new Map<string, string>(),
          new AbortController(),
        ];
        let isArmed = true;
        steps = net.ran.length = 0;
        const strikes = () => isArmed && (fault.endsWith("ones") ? steps++ >= failing : steps++ === failing);
        const step = <T>(effect: () => T) => {
          if (!strikes()) return effect();
          if (fault.startsWith("takes")) effect();
          throw new Error("the disk failed");
        };
        const store: Store = {
          getItem: (key) => step(() => items.get(key) ?? null),
          setItem: (key, value) => void step(() => items.set(key, value)),
        };
        if (hasDurableCopy)
          store.save = async (key, change) =>
            step(() => disk.set(key, change(disk.get(key) ?? null)).get(key)!);
        net.intercept = (asked) => {
          // A late copy from the round before.
          if (asked.kind === "call" && parseCall(asked.bytes).args[0] !== failing) return true;
          if (!strikes()) return false;
          if (fault.startsWith("takes") && asked.kind === "call") net.respond(asked.bytes);
          return (wait.abort(), true);
        };
        const [one, two, args] = [net.tab(store, false), net.tab(store, false), Uint8Array.of(failing)];

        const ending = await one.call(CELL, "first", args, wait).catch((error) => error);

        isArmed = false;
        for (const [key, copy] of disk) items.set(key, merged(key, items.get(key) ?? null, copy));
        const what = `step ${failing} failed, and the call ended with ${ending.message ?? ending.kind}`;
        assert.equal((await one.call(CELL, "second", args, net.patient)).kind, "replied", what);
        await Promise.all(two.resume(net.patient).map(({ outcome }) => outcome));
        assert.equal((await two.call(CELL, "third", args, net.patient)).kind, "replied", what);
        if (ending instanceof NoOutcome) await one.resend(ending.call, net.patient);
        const mayRun = ending instanceof NoOutcome || !(ending instanceof Error);
        const methods = net.ran.map(({ method }) => method);
        assert.deepEqual(methods, [...(mayRun ? ["first"] : []), "second", "third"], what);
        assert.deepEqual([...one.resume(GIVEN_UP), ...two.resume(GIVEN_UP)], [], what);
        for (const tab of [one, two]) tab.disconnect();
      }
    });

/** Bugs 825 and 853. The items are written as protocol version 13's client wrote them. */
test("a stored call whose subnet cannot be learned is unknown or pending, and nobody need listen", async (t) => {
  const [net, store, added] = [await subnet(t), fleeting(), parseCell("1.1.1")];
  const calls = [0, 1].map((nonce) => net.sign(KEY, nonce, added));
  store.setItem(net.item("calls"), calls.map(({ bytes }) => toHex(bytes)).join(" "));
  store.setItem(net.item("accepted"), toHex(calls[0].id));

  for (const wait of [GIVEN_UP, net.patient]) {
    const states = net
      .tab(store)
      .resume(wait)
      .map(({ outcome }) => outcome.catch(({ state }) => state));
    assert.deepEqual(await Promise.all(states), ["pending", "unknown"]);
  }

  // The runner fails a test that leaves a rejection unhandled.
  net.tab(store).resume(GIVEN_UP);
  await sleep(0);
});

test("a saved call is told as saved, though the application's own step fails", async (t) => {
  const net = await subnet(t);
  const options = { ...net.patient, beforeForgetting: () => Promise.reject(new Error("no room")) };

  await assert.rejects(net.tab().call(CELL, "pay", NOTHING, options), { name: "Undecoded" });
});

/** Bug 827. */
test("a tab knows its calls, and that one is accepted, though another tab overwrites the lists", async (t) => {
  const [net, store] = [await subnet(t), fleeting()];
  const [client, wait] = [net.tab(store), new AbortController()];
  net.intercept = (asked, send) => {
    if (asked.kind === "call" && parseCall(asked.bytes).nonce === 0)
      send(join([OUTCOMES], proofOf(10, witnessOf([chunkOf(10, asked.id)]))));
    return true;
  };
  const endings = ["a", "b"].map((method) => client.call(CELL, method, NOTHING, wait).catch((it) => it));
  await net.until(() => store.getItem(net.item("accepted")));
  wait.abort();
  const [{ call }] = await Promise.all(endings);

  for (const list of ["calls", "accepted"]) store.setItem(net.item(list), "");

  await assert.rejects(client.resend(call, GIVEN_UP), { state: "pending" });
  net.respond(call.bytes);
  net.intercept = () => false;
  await client.call(CELL, "c", NOTHING, net.patient);
  assert.equal(net.ran.map(({ method }) => method).join(), "a,b,c");
});

/** Bug 850. */
test("another key's call takes none of this one's nonces", async (t) => {
  const net = await subnet(t);
  const [store, call] = [fleeting(), net.sign(OTHER_KEY, 0)];

  await net.tab(store).resend(call, net.patient);

  assert.equal(store.getItem(net.item("nonce.0.1.1")), null);
  assert.equal((await net.tab(store).call(CELL, "pay", NOTHING, net.patient)).kind, "replied");
});

/** Bug 855. */
test("calls that are given up fill the window, and are sent by the next that waits for room", async (t) => {
  const net = await subnet(t);
  const [client, endings] = [net.tab(), [] as string[]];
  net.intercept = (asked, send) =>
    asked.kind === "call" && (send(join([NOT_ACCEPTED], asked.id, [UNAVAILABLE])), true);
  for (const count of [128, 2]) {
    const wait = new AbortController();
    const calls = Array.from({ length: count }, () =>
      client.call(CELL, "pay", NOTHING, wait).catch((it) => it.name),
    );
    await sleep(50);
    wait.abort();
    endings.push(...new Set(await Promise.all(calls)));
  }
  assert.deepEqual(endings, ["NoOutcome", "Unanswered"]);

  net.intercept = () => false;

  await client.call(CELL, "pay", NOTHING, net.patient);
  assert.equal(net.ran.length, 129);
});

/** Bug 1300. */
test("calls that ran unheard leave the window, though no two sources say that their nonces are used", async (t) => {
  const net = await subnet(t);
  for (let nonce = 0; nonce < 128; nonce++) net.respond(net.sign(KEY, nonce).bytes);
  net.intercept = (asked) => asked.kind === "call" && parseCall(asked.bytes).nonce < 128;

  await net.tab(net.fullStore()).call(CELL, "pay", NOTHING, net.patient);

  assert.equal(net.ran.length, 129);
});

/** Bugs 1301 and 1163. */
test("calls that wait for room are told why those in their way are rejected, until that is over", async (t) => {
  const net = await subnet(t);
  const store = net.fullStore();
  const client = net.tab(store);
  const listen = EventTarget.prototype.addEventListener;
  let listenersMax = 0;
  t.mock.method(
    EventTarget.prototype,
    "addEventListener",
    function (this: EventTarget, ...given: Parameters<typeof listen>) {
      listen.apply(this, given);
      listenersMax = Math.max(listenersMax, getEventListeners(this, "abort").length);
    },
  );
  net.intercept = (asked, send) =>
    asked.kind === "call" && (send(join([NOT_ACCEPTED], asked.id, [SUSPENDED])), true);
  const call = () => client.call(CELL, "pay", NOTHING, net.patient);

  const told = { name: "Unanswered", rejection: { kind: "Suspended", lasting: true } };
  await Promise.all([assert.rejects(call, told), assert.rejects(call, told)]);
  assert.ok(!net.patient.signal.aborted);
  assert.ok(listenersMax <= 10, `Node.js takes ${listenersMax} listeners for a leak`);

  net.intercept = () => false;
  // The first tab may have rejections on their way still.
  await net.tab(store).call(CELL, "pay", NOTHING, net.patient);
  assert.equal(net.ran.length, 129);
});

/** Bug 1164. */
test("no read or update is shown whose height the store refuses, but a verdict is", async (t) => {
  const [net, store] = [await subnet(t), fleeting()];
  let isFull = true;
  const client = net.tab({
    ...store,
    setItem(key, value) {
      if (isFull && key.includes(".seen.")) throw new Error("no room");
      store.setItem(key, value);
    },
  });
  const state = proofOf(10, witnessOf([{ key: keys.row(CELL), value: new Uint8Array(40) }]));
  net.intercept = (asked) => asked.kind !== "call" && (asked.answer(state), true);

  await assert.rejects(client.readCell(CELL, [], net.patient), /no room/);
  await assert.rejects(client.readCell(CELL, [], { ...net.patient, at: "retained" }), /no room/);
  await assert.rejects(client.watch(CELL, [], net.patient).next(), /no room/);
  assert.equal((await client.call(CELL, "pay", NOTHING, net.patient)).kind, "replied");

  isFull = false;
  await client.readCell(CELL, [], net.patient);
  assert.equal(net.tab(store).seen(0), 10);
});

/** Bug 1164. */
test("a folder that can take no new file still keeps the height of a verdict", async (t) => {
  const [net, path] = [await subnet(t), mkdtempSync(`${tmpdir()}/store-`)];
  t.after(() => rmSync(path, { recursive: true }));
  net.tab(folder(path)).see(0, 9);
  mkdirSync(`${path}/${net.item("seen.0")}.draft`);

  await net.tab(folder(path)).call(CELL, "pay", NOTHING, net.patient);

  assert.equal(net.tab(folder(path)).seen(0), 10);
});

/** Bug 858. */
test("the default wait ends with the rejection of two gateways if the third is silent", async (t) => {
  const net = await subnet(t);
  const [waitMs, setTimer, reached, rejecters] = [654_321, setTimeout, new Set<number>(), new Set<number>()];
  let endWait = () => {};
  t.mock.getter(Sources.prototype, "waitMs", () => waitMs);
  t.mock.method(globalThis, "setTimeout", (step: () => void, ms: number, ...rest: []) =>
    ms === waitMs ? ((endWait = step), setTimer(() => {})) : setTimer(step, ms, ...rest),
  );
  net.intercept = (asked, send, gateway) => {
    if (asked.kind !== "call") return false;
    // A second copy comes only in a later round, by when the rejection has been heard.
    if (gateway < 2 && reached.has(gateway)) rejecters.add(gateway);
    if (gateway < 2) send(join([NOT_ACCEPTED], asked.id, [SUSPENDED]));
    return reached.add(gateway);
  };
  const ending = net.tab().call(CELL, "pay", NOTHING);
  await net.until(() => reached.size === 3 && rejecters.size === 2);

  endWait();

  await assert.rejects(ending, { state: "unknown", rejection: { kind: "Suspended", lasting: true } });
});

/** Bug 832. */
for (const through of ["Client", "Cell"])
  test(`a ${through}'s watch gives no update below a height that was seen while it waited`, async (t) => {
    const net = await subnet(t);
    const at = (height: number) =>
      proofOf(height, witnessOf([{ key: keys.row(CELL), value: new Uint8Array(40) }]));
    let subscription: Extract<Asked, { at: number }> | undefined;
    net.intercept = (asked) =>
      asked.kind === "subscription" &&
      ((subscription = asked).answer(at(Math.max(11, asked.heightMin))), true);
    // As a read from the same burst does, this raises the height just after the update has been accepted.
    const store = fleeting();
    const watcher = net.tab({
      ...store,
      setItem(key, value) {
        store.setItem(key, value);
        if (value === "11") queueMicrotask(() => (watcher.see(0, 12), subscription!.answer(at(12))));
      },
    });
    const watch =
      through === "Cell"
        ? new Cell(watcher, CELL, []).watch([], net.patient)
        : watcher.watch(CELL, [], net.patient);

    assert.equal((await watch.next()).value.stamp.height, 12);
  });

/** Bug 838. */
for (const who of ["a client that runs on", "the next visit"])
  test(`${who} calls again after a restore has lost its calls`, async (t) => {
    const [{ tab, ran, patient }, store] = [await subnet(t), fleeting()];
    const first = tab(store);
    for (let i = 0; i < 4; i++) await first.call(CELL, "pay", NOTHING, patient);
    ran.length = 1;

    await (who === "the next visit" ? tab(store, false) : first).call(CELL, "pay", NOTHING, patient);

    assert.deepEqual(
      ran.map(({ method }) => method === "pay"),
      [true, false, false, false, true],
    );
  });

test("a call that was accepted on a lost chain keeps its nonce", async (t) => {
  const [{ tab, ran, patient, sign, item }, store] = [await subnet(t), fleeting()];
  const accepted = sign(KEY, 1);
  store.setItem(item("calls"), toHex(accepted.bytes));
  store.setItem(item("accepted"), toHex(accepted.id));
  store.setItem(item("nonce.0.1.1"), "3");

  await tab(store, false).call(CELL, "pay", NOTHING, patient);

  assert.deepEqual([ran.length, toHex(ran[1].id)], [4, toHex(accepted.id)]);
});

/** Bug 1164. */
for (const how of ["", ", at any age", ", after one has discarded the call"])
  test(`if the store refuses a verdict's height, the next visit still reads nothing below it${how}`, async (t) => {
    const [it, store] = [await subnet(t), fleeting()];
    const setItem = (key: string, value: string) => {
      if (key.includes(".seen.")) throw new Error("the disk is full");
      store.setItem(key, value);
    };
    const verdict = await it.tab({ ...store, setItem }).call(CELL, "pay", NOTHING, it.patient);
    const stateAt = (height: number) => proofOf(height, witnessOf([{ key: keys.row(CELL), value: NOTHING }]));
    it.intercept = (asked) =>
      asked.kind !== "call" && (asked.answer(stateAt(Math.max(9, asked.heightMin))), true);
    it.time.tell = (salt, answer) => void setTimeout(answer, 500, timeProofOf(11, salt));

    const between = it.tab(store);
    if (how.includes("discarded")) between.discard(between.stored()[0]);

    const read = await it
      .tab(store)
      .read(0, [], { ...it.patient, at: how.includes("age") ? "anyAge" : undefined });

    assert.deepEqual([verdict.stamp.height, read.stamp.height], [10, 11]);
  });
