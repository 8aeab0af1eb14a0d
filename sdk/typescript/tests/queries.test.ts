import assert from "node:assert/strict";
import { before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { Cell, Client, InterfaceChanged, keys, only, Reader, type Declaration } from "../src/index.ts";
import { readModule } from "../src/module-rows.ts";
import { query, watchQuery } from "../src/query/index.ts";
import { deploy, network, patient } from "./network.ts";
import { behindRelays, recorded, rejectReads, type Behaviour } from "./relays.ts";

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

test("a long walk in either direction skips and repeats no row, whatever gaps its keys have", async () => {
  const cell = (await deploy("../testing/cells/listings"))(client);
  const starts = [...Array(12).keys()].map((run) => run * 2000);
  const rows: number[][] = [];
  for (const from of [...starts, 100_000, 103_000, 2 ** 20, 2 ** 31, 2 ** 32 - 2002]) {
    const to = from + 2000;
    await cell.call("fill", { from, to, padding_bytes: (from % 7) * 9 }, patient());
    for (let key = from; key < to; key++) rows.push([key, (Math.imul(key, 2_654_435_761) >>> 0) % to]);
  }

  for (const count of [2 ** 32 - 1, 15_000])
    for (const is_backwards of [false, true]) {
      const reads = [{ Walk: { from: 0, to: 2 ** 32 - 1, count, is_backwards, joins: false } }];
      const { reply, refusal } = verdict(await query(cell, "digest", { reads }, patient()));
      const numbers = (is_backwards ? rows.toReversed() : rows).slice(0, count).flat();
      const digest = numbers.reduce(
        (sum, it) => BigInt.asUintN(64, (sum ^ BigInt(it)) * 0x100_0000_01b3n),
        1n,
      );
      assert.equal(BigInt(reply ?? refusal), digest);
    }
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

test("a gateway that lies from any request on changes no answer, and is caught", async () => {
  const [QUERY, AT, NEWEST, EXACTLY] = [5, 11, 0, 2];
  const edited =
    (ask: (request: Uint8Array) => Uint8Array, answer = (response: Uint8Array) => response): Behaviour =>
    async (message, { forward, respond, askAside }) =>
      message[4] === QUERY
        ? respond(answer(((await askAside(ask(Uint8Array.from(message)))) as Uint8Array).subarray(4)))
        : forward(message);
  const before = await recorded([{ start: keys.row(listings.id), end: keys.stored(listings.id, "s") }]);
  await listings.call("fill", { from: 0, to: 777, padding_bytes: 0 }, patient());
  const lies: Record<string, Behaviour> = {
    "an altered row": edited(
      (request) => request,
      (response) => response.with(-1, response.at(-1)! ^ 1),
    ),
    "an older state": before.replay,
    "a proof of other keys": (await recorded([only(keys.row(listings.id))], client.seen(0))).replay,
    "the newest height in place of the retained one": (message, link) =>
      message[AT] === EXACTLY
        ? void listings
            .call("list", { shows: [] }, patient())
            .then(() => edited((request) => request.with(AT, NEWEST))(message, link))
        : link.forward(message),
  };
  const reads = [
    { Follow: [9, 8] },
    { Walk: { from: 0, to: 4000, count: 3000, is_backwards: true, joins: false } },
  ];
  const expected = verdict(await listings.call("digest", { reads }, patient()));
  assert.notEqual(expected.kind, "failed");

  for (const [name, lie] of Object.entries(lies))
    for (const honestReads of [0, 1, 3, 6]) {
      const relays = await behindRelays({ trustedTimeMs: Date.now() });
      let count = 0;
      relays.betray((message, link) =>
        message[4] === QUERY && count++ >= honestReads ? lie(message, link) : link.forward(message),
      );
      relays.client.see(0, client.seen(0));
      const cell = new Cell(relays.client, listings.id, listings.declarations);

      assert.deepEqual(verdict(await query(cell, "digest", { reads }, patient())), expected, name);
      relays.client.disconnect();
      if (honestReads === 0) assert.notDeepEqual(relays.troubles, [], name);
    }
});

/** Each row leads to a lower one, so no guess finds it. */
async function chain(): Promise<Cell> {
  const cell = (await deploy("../testing/cells/listings"))(client);
  await cell.call("link", { rows: Array.from({ length: 300 }, (_, row) => [row + 1, row]) }, patient());
  return cell;
}

async function throughRelays({ id, declarations }: Cell) {
  const relays = await behindRelays({ trustedTimeMs: Date.now() });
  relays.client.see(0, client.seen(0));
  return { relays, cell: new Cell(relays.client, id, declarations) };
}

const isLaterPage = (message: Uint8Array) => message[4] === 5 && message[11] === 2;
const holdsPages =
  (ms: number): Behaviour =>
  (message, { forward }) =>
    isLaterPage(message) ? void setTimeout(forward, ms, message) : forward(message);

// Bugs 4014 and 4052.
test("a query outlasts lost heights, and a gateway that refuses or holds its pages", async () => {
  const [rows, args] = [await chain(), { reads: [{ Follow: [300, 180] }] }];
  const expected = verdict(await rows.call("digest", args, patient()));
  const refusesPages: Behaviour = (message, link) =>
    isLaterPage(message) ? rejectReads(message, link) : link.forward(message);
  let [pages, lost] = [0, new Set<string>()];
  const losesHeights: Behaviour = (message, link) => {
    const height = message.subarray(12, 20).join();
    if (isLaterPage(message) && ++pages % 170 === 0) lost.add(height);
    (lost.has(height) ? refusesPages : link.forward)(message, link);
  };

  for (const [who, how] of [
    ["all", losesHeights],
    ["betray", refusesPages],
    ["betray", holdsPages(700)],
  ] as const) {
    const { relays, cell } = await throughRelays(rows);
    relays[who](how);
    assert.deepEqual(
      verdict(await query(cell, "digest", args, { signal: AbortSignal.timeout(60_000) })),
      expected,
    );
    relays.client.disconnect();
  }
  assert.notEqual(lost.size, 0);
});

// Bug 4014.
test("a query of too many rounds has no verdict", async () => {
  const asked = query(await chain(), "digest", { reads: [{ Follow: [300, 255] }] }, patient());
  await assert.rejects(asked, /RangeError: .* Send it as a call/);
});

// Bug 4028.
test("a slow query is stale if its cell has changed, and is otherwise of a newer height", async () => {
  const [rows, args] = [await chain(), { reads: [{ Follow: [300, 22] }] }];
  const { relays, cell } = await throughRelays(rows);
  relays.all(holdsPages(250));
  let isBusy = true;
  const writes = (async () => {
    while (isBusy) await rows.call("link", { rows: [[1000, 0]] }, patient());
  })();

  const busy = await query(cell, "digest", args, patient()).finally(() => (isBusy = false));
  await writes;
  relays.client.see(0, client.seen(0));
  const askedMs = Date.now();
  const quiet = await query(cell, "digest", { reads: [{ Follow: [200, 22] }] }, patient());
  relays.client.disconnect();

  assert.ok(busy.isStale);
  assert.ok(quiet.stamp.timeUs / 1000 > askedMs + 2000);
});

// Bug 4013. The map has 96 MB.
test("only the rows that a query needs count towards its limit", async () => {
  const [cell, ROWS] = [(await deploy("../testing/cells/listings"))(client), 12_000];
  const upTo = (count: number) => [...Array(count).keys()];
  const long = () => ({ signal: AbortSignal.timeout(240_000) });
  const fill = (it: number) =>
    cell.call("fill", { from: 60 * it, to: 60 * it + 60, padding_bytes: 8000 }, long());
  await Promise.all(upTo(ROWS / 60).map(fill));
  const other = (row: number) => (Math.imul(row, 2_654_435_761) >>> 0) % (row - (row % 60) + 60);
  const walk = (count: number) => ({ Walk: { from: 0, to: ROWS, count, is_backwards: false, joins: false } });
  const scattered = upTo(3000).map((it) => (it * 7919) % ROWS);
  const ask = async (reads: unknown[]) => verdict(await query(cell, "digest", { reads }, long()));

  const { reply, refusal } = await ask([walk(2500), ...scattered.map((row) => ({ Get: row }))]);

  const numbers = [...upTo(2500).flatMap((row) => [row, other(row)]), ...scattered.map(other)];
  const digest = numbers.reduce((sum, it) => BigInt.asUintN(64, (sum ^ BigInt(it)) * 0x100_0000_01b3n), 1n);
  assert.equal(BigInt(reply ?? refusal), digest);
  assert.equal((await ask([walk(8400)])).failure, "OverQuota");
});

// Bug 4075.
test("many queries at once make one instance at a time", async (t) => {
  const { instantiate } = WebAssembly;
  let [alive, most] = [0, 0];
  await query(listings, "digest", { reads: [] }, patient());
  t.mock.method(WebAssembly, "instantiate", (module: WebAssembly.Module, imports: WebAssembly.Imports) => {
    most = Math.max(most, ++alive);
    return instantiate(module, imports).finally(() => alive--);
  });

  const ask = (_: unknown, row: number) => query(listings, "digest", { reads: [{ Get: row }] }, patient());
  await Promise.all(Array.from({ length: 50 }, ask));

  assert.equal(most, 1);
});

// Bug 4028.
test("a read whose answer was held up on its way is marked as stale", async () => {
  const { relays, cell } = await throughRelays(listings);
  relays.all(async (message, { forward, respond, askAside }) => {
    if (message[4] !== 5) return forward(message);
    setTimeout(respond, 3500, ((await askAside(message)) as Uint8Array).subarray(4));
  });

  const { isStale } = await cell.read([], patient());
  relays.client.disconnect();

  assert.ok(isStale);
});

// Bug 4076.
test("a watch beyond what a gateway takes is refused, until another has ended", async () => {
  const { relays, cell } = await throughRelays(listings);
  const stops = Array.from({ length: 65 }, () => new AbortController());
  const watch = (row: number) => cell.watch([cell.entry("rows", row)], stops[row]).next();
  await Promise.all([...Array(64).keys()].map(watch));

  await assert.rejects(watch(64), /at most 64 watches/);
  stops[0].abort();
  assert.equal((await watch(64)).done, false);

  stops.forEach((stop) => stop.abort());
  relays.client.disconnect();
});

// Bug 4782.
test("a watched query that needs other rows keeps its place among 64 watches", async () => {
  const { relays, cell } = await throughRelays(await chain());
  const stop = new AbortController();
  await Promise.all([...Array(63).keys()].map((row) => cell.watch([cell.entry("rows", row)], stop).next()));
  const args = { reads: [{ Follow: [300, 2] }] };
  const targets = [100, 200];

  for await (const answer of watchQuery(cell, "digest", args, patient())) {
    if (answer.isStale) continue;
    if (targets.length === 0) break;
    await cell.call("link", { rows: [[300, targets.pop()]] }, patient());
  }

  stop.abort();
  relays.client.disconnect();
  assert.deepEqual(targets, []);
});

// Bug 4781.
test("a watch of many rows fetches them again only once its cell has run a message", async () => {
  const rows = (await deploy("../testing/cells/listings"))(client);
  for (let from = 0; from < 3000; from += 500)
    await rows.call("fill", { from, to: from + 500, padding_bytes: 800 }, patient());
  const { relays, cell } = await throughRelays(rows);
  let pages = 0;
  relays.all((message, { forward }) => ((pages += Number(isLaterPage(message))), forward(message)));
  const args = { reads: [{ Walk: { from: 0, to: 3000, count: 3000, is_backwards: false, joins: false } }] };
  const watch = watchQuery(cell, "digest", args, patient());
  const first = verdict((await watch.next()).value);
  const fetched = pages;
  const changed = (async () => {
    for await (const answer of watch) if (!isDeepStrictEqual(verdict(answer), first)) return verdict(answer);
  })();

  await sleep(9000);
  const whileIdle = pages - fetched;
  await rows.call("link", { rows: [[7, 1]] }, patient());

  assert.deepEqual(await changed, verdict(await rows.call("digest", args, patient())));
  relays.client.disconnect();
  // A starved machine may cost it the height once.
  assert.ok(fetched > 10 && whileIdle < 1.5 * fetched, `${fetched} pages, and then ${whileIdle}`);
});

// Bug 4030.
test("it calls too deep at the very depth at which a call does", async () => {
  let [fits, isTooDeep] = [1, 4096];
  while (fits + 1 < isTooDeep) {
    const depth = (fits + isTooDeep) >> 1;
    if ((await compare("trick", { trick: { Descend: depth } })).kind === "failed") isTooDeep = depth;
    else fits = depth;
  }
  assert.ok(fits > 1000 && isTooDeep < 4096, `${fits}`);
});

// Bug 4224.
test("a module is read once, though its user sees a newer height meanwhile", async () => {
  const { relays } = await throughRelays(listings);
  const { module } = await client.readCell(listings.id, [], patient());
  const calls: Promise<unknown>[] = [];
  let isOver = false;
  relays.all(async (message, { forward, respond, askAside }) => {
    if (message[4] !== 5) return forward(message);
    const answer = (await askAside(message)) as Uint8Array;
    // A hedged read may come last, and its call must not outlive the network.
    if (isOver) return;
    calls.push(listings.call("list", { shows: [] }, patient()));
    await calls.at(-1);
    relays.client.see(0, client.seen(0));
    respond(answer.subarray(4));
  });

  const wasm = await readModule(relays.client, listings.id, module, { signal: AbortSignal.timeout(25_000) });
  isOver = true;
  await Promise.all(calls);
  relays.client.disconnect();

  assert.ok(wasm);
});
