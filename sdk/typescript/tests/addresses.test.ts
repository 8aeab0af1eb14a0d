// Sources whose addresses change, or are shared.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocketServer } from "ws";
import { sized } from "../src/borsh.ts";
import { join, littleEndian, toHex } from "../src/bytes.ts";
import { Client, keys, only } from "../src/index.ts";
import { gateways, messageOf, proofOf, READ, timeProofOf, witnessOf } from "./make-believe.ts";

const ROW = { key: join([2, 7]), value: join([42]) };
const keyOf = (byte: number) => new Uint8Array(32).fill(byte);

async function read(client: Client, withinMs = 60_000): Promise<number> {
  const { pages } = await client.read(0, [only(ROW.key)], { signal: AbortSignal.timeout(withinMs) });
  return pages[0].entries[0].value[0];
}

for (const [who, firstKey] of [
  ["newcomers", 11],
  ["members that have moved", 1],
] as const)
  test(`a client with the founding file finds ${who} by a certified read`, async (t) => {
    let hasLooked = false;
    const { network, cut, close } = await gateways(
      (asked) => {
        if (asked.kind === "call") return;
        hasLooked ||= asked.start[0] === 6;
        const members = network.gateways!.map((api, seat) =>
          join(sized("firm"), keyOf(seat && firstKey + seat - 1), keyOf(99), sized("peer:1"), sized(api)),
        );
        const value = join(littleEndian(3, 4), littleEndian(11, 2), [1], littleEndian(4, 4), ...members);
        asked.answer(proofOf(10, witnessOf([ROW, { key: keys.epoch(), value }])));
      },
      (server) => server > 0 || !hasLooked,
      4,
    );
    t.after(close);
    const members = [0, 1, 2, 3].map((seat) => ({
      api: seat ? `127.0.0.1:${seat}` : network.gateways![0],
      voting: toHex(keyOf(seat)),
    }));
    const client = new Client({ id: network.id, subnets: [{ ...network.subnets[0], members }] });

    // It dials anew until it meets a seat whose address is gone.
    for (let tries = 0; !hasLooked; tries++) {
      assert(tries < 20 && (await read(client)) === 42);
      client.disconnect();
      await sleep(100);
    }
    await read(client);
    cut(1);

    assert.equal(await read(client), 42);
  });

test("a dial that hangs does not hold up those that a browser queues behind it", async (t) => {
  const { network, close } = await gateways(
    (asked) => asked.kind !== "call" && asked.answer(proofOf(10, witnessOf([ROW]))),
  );
  let firstHasClosed: Promise<unknown> | undefined;
  const balancer = createServer((socket) => {
    socket.on("error", () => {});
    if (!firstHasClosed) firstHasClosed = new Promise((resolve) => socket.resume().on("close", resolve));
    else
      void firstHasClosed.then(() =>
        socket
          .pipe(connect(Number(network.gateways![0].split(":")[1]), "127.0.0.1").on("error", () => {}))
          .pipe(socket),
      );
  }).listen(0, "127.0.0.1");
  await once(balancer, "listening");
  const address = `127.0.0.1:${(balancer.address() as AddressInfo).port}`;
  const client = new Client(
    { ...network, gateways: Array(3).fill(address) },
    { trustedTimeMs: Date.now(), ageMsMax: Infinity },
  );
  t.after(() => (client.disconnect(), balancer.close(), close()));

  // Rule `socket.pings` would otherwise spare it for 20 s.
  assert.equal(await read(client, 15_000), 42);
});

// Bug 463. Over f sources agree on an old state.
for (const isInThePast of [false, true])
  test(`one member of the founding file is enough, though all the others have left and lie${isInThePast ? ", and the client has only a date that agrees with them" : ""}`, async (t) => {
    const { now } = Date;
    const [LEAVERS, NEW_ROW] = [9, { ...ROW, value: join([43]) }];
    const oldState = proofOf(10, witnessOf([ROW]), undefined, Date.now() - 3_600_000);
    const leavers = await gateways(
      (asked) => asked.kind !== "call" && asked.answer(oldState),
      undefined,
      LEAVERS,
    );
    leavers.time.tell = () => {};
    const present = await gateways(
      (asked) => {
        const members = present.network.gateways!.map((api, seat) =>
          join(sized(""), keyOf(seat && 100 + seat), keyOf(99), sized(""), sized(api)),
        );
        const value = join(
          littleEndian(3, 4),
          littleEndian(11, 2),
          [1],
          littleEndian(members.length, 4),
          ...members,
        );
        // The leavers win every ordinary read that they can answer.
        if (asked.kind !== "call" && (asked.heightMin > 10 || asked.start[0] === keys.epoch()[0]))
          asked.answer(proofOf(20, witnessOf([NEW_ROW, { key: keys.epoch(), value }]), undefined, now()));
      },
      undefined,
      LEAVERS + 1,
    );
    const members = [present.network.gateways![0], ...leavers.network.gateways!].map((api, seat) => ({
      api,
      voting: toHex(keyOf(seat)),
    }));
    const { id, subnets } = present.network;
    present.time.tell = (salt, answer) => answer(timeProofOf(20, salt, now()));
    if (isInThePast) t.mock.method(Date, "now", () => now() - 3_600_000);
    const client = new Client(
      { id, subnets: [{ ...subnets[0], members }] },
      { trustedTimeMs: isInThePast ? undefined : now() },
    );
    t.after(() => (client.disconnect(), leavers.close(), present.close()));

    for (let tries = 0; (await read(client)) !== 43; tries++) {
      assert(tries < 100, "the client still believes the leavers");
      await sleep(200);
    }

    leavers.close();
    present.cut(1);
    assert.equal(await read(client), 43);
  });

/** All four replicas of its file show the state of an hour ago. */
async function amongLeavers(t: TestContext, trustedTimeMs: number): Promise<Client> {
  const oldState = proofOf(10, witnessOf([ROW]), undefined, Date.now() - 3_600_000);
  const { network, time, close } = await gateways(
    (asked) => asked.kind !== "call" && asked.answer(oldState),
    undefined,
    4,
  );
  time.tell = () => {};
  const subnets = [{ ...network.subnets[0], members: network.gateways!.map((api) => ({ api })) }];
  const client = new Client({ id: network.id, subnets }, { trustedTimeMs, roundTripMs: 5000 });
  t.after(() => (client.disconnect(), close()));
  return client;
}

async function isStale(client: Client): Promise<boolean> {
  return (await client.read(0, [only(ROW.key)], { signal: AbortSignal.timeout(60_000) })).isStale;
}

/** Bug 463. */
test("no number of leavers overrules a trusted time that the device's date bears out", async (t) => {
  const client = await amongLeavers(t, Date.now());

  for (let i = 0; i < 3; i++) assert.equal(await isStale(client), true);
});

/** Bug 571. */
test("a client that knows only a leaver learns the newcomer from it", async (t) => {
  const proof = proofOf(20, witnessOf([ROW]));
  const newcomer = await gateways((asked) => asked.kind !== "call" && asked.answer(proof), undefined, 1);
  const member = join(sized(""), keyOf(2), keyOf(99), sized(""), sized(newcomer.network.gateways![0]));
  const value = join(littleEndian(1, 4), littleEndian(14, 2), [1], littleEndian(1, 4), member);
  const last = proofOf(10, witnessOf([{ key: keys.epoch(), value }]));
  const [CERTIFICATE, EXACTLY, UNAVAILABLE] = [2, 2, 9];
  const leaver = new WebSocketServer({ host: "127.0.0.1", port: 0 }).on("connection", (socket) =>
    socket.on("message", (asked: Buffer) => {
      const tag = asked.subarray(5, 9);
      if (asked[4] === CERTIFICATE)
        return socket.send(messageOf([join([3], tag, [1], last.subarray(0, 130))]));
      const isOfLast = asked[11] === EXACTLY && asked[12] === 10;
      socket.send(messageOf([join([READ], tag, isOfLast ? join([1], last) : [0, UNAVAILABLE])]));
    }),
  );
  await once(leaver, "listening");
  const members = [{ api: `127.0.0.1:${(leaver.address() as AddressInfo).port}`, voting: toHex(keyOf(1)) }];
  const { id, subnets } = newcomer.network;
  const client = new Client({ id, subnets: [{ ...subnets[0], members }] }, { ageMsMax: Infinity });
  t.after(
    () => (
      client.disconnect(),
      newcomer.close(),
      leaver.clients.forEach((it) => it.terminate()),
      leaver.close()
    ),
  );

  assert.equal(await read(client, 120_000), 42);
});

/** Bug 1940. */
test("a client tries every address that the network file gives for a seat", async (t) => {
  const proof = proofOf(20, witnessOf([ROW]));
  const { network, close } = await gateways(
    (asked) => asked.kind !== "call" && asked.answer(proof),
    undefined,
    1,
  );
  const gone = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  await once(gone, "listening");
  t.after(() => (gone.close(), close()));
  const both = [`127.0.0.1:${(gone.address() as AddressInfo).port}`, network.gateways![0]];

  for (const [listed, other] of [both, [...both].reverse()]) {
    const subnets = [{ ...network.subnets[0], members: [{ api: listed }] }];
    const other_addresses = [{ node: { subnet: 0, index: 0 }, api: other }];
    const client = new Client({ id: network.id, subnets, other_addresses }, { ageMsMax: Infinity });
    t.after(() => client.disconnect());

    assert.equal(await read(client), 42);
  }
});
