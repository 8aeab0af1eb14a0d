// A process that plays some of the crowd's pages.
//
// A page that rests only asks for the event's proof, at the times that the real code gives. Pages share a balancer's connections,
// and a proof is verified once for all who get the same bytes. Shortly before its turn, a page becomes the real code.

import assert from "node:assert/strict";
import { generateKeyPairSync, sign, type KeyObject } from "node:crypto";
import { once } from "node:events";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { newSecretKey, type Seen } from "@tessellate/client";
import pMap from "p-map";
import { Pool } from "undici";
import { Buyer } from "../../shared/buyer.ts";
import { cardStatement, detailsStatement } from "../../shared/card-reference.ts";
import { buyerAt, turnMs } from "../../shared/draw.ts";
import { eventViews, nextPollInMs, type EventViews } from "../../shared/event-views.ts";
import { msOf } from "../../shared/event.ts";
import { Follower } from "../../shared/follower.ts";
import { Session } from "../../shared/session.ts";
import type { Part, Played } from "./plan.ts";

const CONNECTIONS_A_SERVER = 256;
const JOINS_A_SERVER = 256;
/** The real code connects up to 10 s before a turn. */
const REAL_BEFORE_TURN_MS = 12_000;
const CHOOSING_MS = 2_000;
const [FIELD, PRICE] = [1, 4599];

/** Tells the main process something, and waits for its word to go on. */
async function exchange<T>(message: unknown): Promise<T> {
  process.send!(message);
  return (await once(process, "message"))[0];
}

process.on("disconnect", () => process.exit());
const { plan, first, count, welcome, site, servers } = await exchange<Part>("ready");
const pools = servers.map(
  (it) => new Pool(it.replace("localhost", "127.0.0.1"), { connections: CONNECTIONS_A_SERVER }),
);
const played: Played = { drawMs: [], orderMs: [], paidMs: [], proofBytes: 0 };
const sessionOf = (secretKey: Uint8Array): Session =>
  new Session(site, { ...welcome, time_ms: Date.now() }, secretKey);

/** As a balancer does, it goes on to the next server when one fails. */
async function request(path: string, body?: string): Promise<Buffer> {
  const options = {
    path,
    body,
    method: body ? "POST" : "GET",
    headers: { "content-type": "application/json" },
  };
  for (let at = Math.floor(Math.random() * pools.length), tries = 1; ; at++, tries++) {
    const response = await pools[at % pools.length].request(options).catch(() => undefined);
    const bytes = await response?.body.arrayBuffer().then(
      (it) => Buffer.from(it),
      () => undefined,
    );
    if (bytes && response!.statusCode === 200) return bytes;
    assert(!bytes || response!.statusCode >= 500, String(bytes));
    if (tries % pools.length === 0) await sleep(500);
  }
}

/** Returns the secret key of each buyer's number. */
async function join(): Promise<Map<number, Uint8Array>> {
  const signed = (statement: string, key: KeyObject): string => {
    const text = Buffer.from(statement);
    return sign(null, Buffer.concat([Buffer.from(Uint32Array.of(text.length).buffer), text]), key).toString(
      "hex",
    );
  };
  const keys = Array.from({ length: count }, () => generateKeyPairSync("ed25519").privateKey);
  const setups = await exchange<string[]>(keys.map((key) => signed(cardStatement(welcome.cell), key)));
  const joins = keys.map((key, index) => {
    const { d, x } = key.export({ format: "jwk" });
    const [setup, contact] = [setups[index], { name: `Buyer ${first + index}`, email: "a@example.org" }];
    const signature = signed(detailsStatement(welcome.cell, setup, contact, null, 0), key);
    const body = JSON.stringify({
      key: Buffer.from(x!, "base64url").toString("hex"),
      setup,
      contact,
      signature,
    });
    return { secretKey: Buffer.from(d!, "base64url"), body };
  });
  await exchange("signed");
  const enrol = async ({ secretKey, body }: (typeof joins)[number]): Promise<[number, Uint8Array]> => [
    JSON.parse(String(await request("/api/enrol", body))).buyer,
    secretKey,
  ];
  return new Map(
    await pMap(joins, enrol, {
      concurrency: Math.ceil((JOINS_A_SERVER * servers.length * 3) / plan.players),
    }),
  );
}

const verified = new Map<string, { proof: Buffer; seen: Promise<Seen<EventViews>> }>();

async function poll(): Promise<EventViews> {
  const proof = await request("/api/event");
  const name = proof.toString("latin1", 0, 64);
  if (!verified.get(name)?.proof.equals(proof)) {
    const { cell } = sessionOf(newSecretKey());
    verified.set(name, { proof, seen: cell.readRelayed(eventViews(cell), proof) });
  }
  played.proofBytes = proof.length;
  return (await verified.get(name)!.seen).values;
}

let onDraw: (event: EventViews) => void;
const drawn = new Promise<EventViews>((resolve) => (onDraw = resolve));

/** It has been open for some time, so its first gap is partly over. */
async function rest(event: EventViews): Promise<void> {
  const [opensMs, leftMs] = [msOf(event[0]!.opens_us), Math.random() * nextPollInMs(event, -Infinity)];
  const untilDrawMs = opensMs - Date.now() + nextPollInMs(event, opensMs);
  let [gapMs, hasDraw] = [Date.now() + leftMs < opensMs ? leftMs : untilDrawMs, false];
  for (; ; gapMs = nextPollInMs(event, Date.now())) {
    await sleep(gapMs);
    const [, , , , draw] = (event = await poll());
    if (!draw || hasDraw) continue;
    hasDraw = true;
    played.drawMs.push(Date.now() - msOf(draw.time_us));
    onDraw(event);
  }
}

async function buy(secretKey: Uint8Array, place: number): Promise<void> {
  const session = sessionOf(secretKey);
  let onChange = (): void => {};
  const follower = new Follower(
    session,
    [session.key],
    () => onChange(),
    (error) => assert.fail(error),
  );
  const sees = (holds: () => unknown): Promise<void> =>
    new Promise((resolve) => (onChange = () => void (holds() && resolve()))());
  follower.follow({ isBusy: false, isChoosing: false });
  await sees(() => follower.account.seen && follower.place !== undefined);
  assert.equal(follower.place, place);
  await sleep(Math.max(0, follower.msUntilTurn) + CHOOSING_MS);

  const [buyer, payMs] = [new Buyer(session), performance.now()];
  buyer.heldSince = follower.account.seen!.values[3];
  follower.follow({ isBusy: true, isChoosing: true });
  await buyer.order(0, FIELD, PRICE, [null]);
  played.orderMs.push(performance.now() - payMs);
  follower.follow({ isBusy: false, isChoosing: false });
  await sees(() => follower.account.seen!.values[1][0]?.[1].payment === "Paid");
  played.paidMs.push(performance.now() - payMs);
  follower.stop();
}

const members = await join();
await exchange("joined");
const { cell } = sessionOf(newSecretKey());
const { values: atLoad } = await cell.read(eventViews(cell));
cell.client.disconnect();
for (let page = 0; page < count; page++) void rest(atLoad);

const [terms, , , , draw] = await drawn;
const buying: Promise<void>[] = [];
for (
  let place = 0;
  place < Math.min(draw!.entrants, (plan.selling_s * plan.buyers_per_minute) / 60);
  place++
) {
  const aheadMs = turnMs(draw!, place, terms!) - REAL_BEFORE_TURN_MS - Date.now();
  await (aheadMs > 0 ? sleep(aheadMs) : setImmediate());
  const secretKey = members.get(buyerAt(draw!, place));
  if (secretKey) buying.push(buy(secretKey, place));
}
await Promise.all(buying);
while (played.drawMs.length < count) await sleep(100);
await exchange(played);
