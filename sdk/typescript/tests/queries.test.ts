import assert from "node:assert/strict";
import { before, test } from "node:test";
import { Cell, Client, InterfaceChanged, Reader, type Declaration } from "../src/index.ts";
import { query, watchQuery } from "../src/query/index.ts";
import { deploy, network, patient } from "./network.ts";

const client = new Client(network);
let listings: Cell;
before(async () => {
  listings = (await deploy("../testing/cells/listings"))(client);
  for (const from of [0, 1000, 2500])
    await listings.call("fill", { from, to: from + 1000, padding_bytes: from / 10 }, patient());
});

function list(from: number, to: number, isOn: boolean) {
  const days = Array.from({ length: to - from }, (_, i) => from + i);
  const shows = days.map((day) => [{ city: "Hull", day, slot: "Matinee" }, isOn ? day * 7 : null]);
  return listings.call("list", { shows }, patient());
}

const verdict = ({ kind, reply, refusal, failure, detail }: any) => ({
  kind,
  reply,
  refusal,
  failure,
  detail,
});

async function compare(method: string, args: unknown) {
  const answer = await query(listings, method, args, patient());
  assert.deepEqual(
    verdict(answer),
    verdict(await listings.call(method, args, patient())),
    JSON.stringify(args),
  );
  return answer;
}

test("a query gives what the same function gives as a call", async () => {
  let state = 75;
  const below = (limit: number) => ((state = (state * 48_271) % 2_147_483_647) >>> 4) % limit;
  const anyRead = () => {
    const [from, to] = [below(4000), below(4000)];
    const walk = { from, to, count: 2 ** below(10), is_backwards: below(2) > 0, joins: below(2) > 0 };
    return (
      [{ Get: from }, { Follow: [from, below(10)] }, { FindGap: { from, to } }][below(6)] ?? { Walk: walk }
    );
  };
  for (let turn = 0; turn < 60; turn++) {
    const answer = await compare("digest", { reads: Array.from({ length: below(5) }, anyRead) });
    assert.notEqual(answer.kind, "failed");
  }
});

test("it fails as a call does if it writes, spins or hoards, and has the same hashes, NaNs and caller", async () => {
  for (const trick of ["Write", "Forward", "AskForTheOwner", "WalkTheStore", "Spin", "Hoard"])
    assert.equal((await compare("trick", { trick })).kind, "failed");
  for (const trick of ["Hash", { Divide: 0 }, "TellTheCaller"])
    assert.equal((await compare("trick", { trick })).kind, "replied");
});

test("with its module at hand, a join takes two round trips, and one when it is asked again", async (t) => {
  const reads = [{ Walk: { from: 7, to: 900, count: 4, is_backwards: true, joins: true } }];
  await query(listings, "digest", { reads: [] }, patient());
  const { mock } = t.mock.method(client, "read");

  await query(listings, "digest", { reads }, patient());
  assert.equal(mock.callCount(), 2);
  await query(listings, "digest", { reads }, patient());
  assert.equal(mock.callCount(), 3);
});

test("a call that is no query, or one of other types, is not run", async () => {
  await assert.rejects(
    query(listings, "fill", { from: 0, to: 1, padding_bytes: 0 }, patient()),
    InterfaceChanged,
  );
  const other = listings.declarations.map((it) => ({ ...it, named: undefined, reply: "u8" }) as Declaration);
  await assert.rejects(
    query(new Cell(client, listings.id, other), "digest", { reads: [] }, patient()),
    InterfaceChanged,
  );
});

test("a watched query follows its rows, whether they are few or many", async () => {
  for (const count of [2, 20]) {
    await list(0, 100, true);
    const changes = [() => list(100, 101, true), () => list(30, 101, false)];
    for await (const answer of watchQuery(listings, "latest", { city: "Hull", count }, patient())) {
      if (answer.isStale) continue;
      assert.deepEqual(
        verdict(answer),
        verdict(await listings.call("latest", { city: "Hull", count }, patient())),
      );
      if (!(await changes.shift()?.())) break;
    }
    assert.equal(changes.length, 0);
  }
});

test("a watched query that reads the time changes though no row does, and ends with its signal", async () => {
  const stop = new AbortController();
  const heights = [];
  for await (const answer of watchQuery(listings, "trick", { trick: "TellTheTime" }, stop)) {
    assert.ok(answer.kind === "replied");
    assert.equal(new Reader(answer.reply as Uint8Array).u64(), answer.stamp.timeUs);
    if (heights.push(answer.stamp.height) === 3) stop.abort();
  }
  assert.equal(heights.length, 3);
});
