// How much work and how many dials a client spends when things go badly.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { WebSocketServer } from "ws";
import { join } from "../src/bytes.ts";
import type { Call } from "../src/call.ts";
import { Delivery, type Sender } from "../src/delivery.ts";
import { EpochReader } from "../src/epoch-reader.ts";
import type { Attempt } from "../src/link.ts";
import { Limits } from "../src/limits.ts";
import type { Context } from "../src/reads.ts";
import { Sources, type Source } from "../src/sources.ts";
import { Transport } from "../src/transport.ts";
import { messageOf, READ } from "./make-believe.ts";

/** Bug 1725. */
test("a call passes once over the earlier ones, though they have just ended", () => {
  let passes = 0;
  const sent: unknown[] = [];
  const transport = { sources: { gateways: [] }, send: ({ key }: Attempt) => sent.push(key) };
  const deliveries: Delivery[] = Array.from({ length: 16 }, (_, nonce) => {
    const call = { cell: { subnet: 0 }, id: join([nonce]), bytes: join() } as Call;
    const sender = { isAccepted() {}, pass() {}, earlier: () => (passes++, deliveries.slice(0, nonce)) };
    return new Delivery({ transport } as unknown as Context, call, sender as Sender);
  });
  for (const delivery of deliveries.slice(1, 14)) delivery["isEnded"] = true;

  deliveries[15]["sendTo"]({ url: "" } as Source);

  assert.deepEqual({ passes, sent }, { passes: 1, sent: ["00", "0e", "0f"] });
});

/** Bug 1611. */
test("a stalled subnet's replicas are all asked for the epoch, but within the budget of dials", async (t) => {
  const [CERTIFICATE, UNAVAILABLE] = [2, 9];
  const dialled: number[] = [];
  const replicas = Array.from({ length: 13 }, (_, seat) =>
    new WebSocketServer({ host: "127.0.0.1", port: 0 }).on("connection", (socket) => {
      dialled.push(seat);
      socket.on("message", (asked: Buffer) => {
        const tag = asked.subarray(5, 9);
        const answer = asked[4] === CERTIFICATE ? join([3], tag, [0]) : join([READ], tag, [0, UNAVAILABLE]);
        socket.send(messageOf([answer]));
      });
    }),
  );
  await Promise.all(replicas.map((it) => once(it, "listening")));
  t.after(() => replicas.forEach((it) => (it.clients.forEach((socket) => socket.terminate()), it.close())));
  const members = replicas.map((it) => ({ api: `127.0.0.1:${(it.address() as AddressInfo).port}` }));
  const gateways = members.slice(0, 3).map(({ api }) => api);
  const sources = new Sources({ id: "", gateways, subnets: [{ certifying: { key: "" }, members }] });
  const context = { transport: new Transport(sources, new Limits()), memory: { seen: () => 0 } };
  const reader = new EpochReader(context as unknown as Context, () => Promise.reject(new Error()));
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const look = () => assert.rejects(reader.read(0), { name: "Unanswered" });

  await look();
  assert.equal(dialled.length, 3);

  for (; nowMs < 600_000; nowMs += 10_000) await look();
  assert.deepEqual([dialled.length, new Set(dialled).size], [13, 13]);
});
