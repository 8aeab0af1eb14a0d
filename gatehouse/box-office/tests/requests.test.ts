// When a page asks the organiser's server for something. No node is needed.

import assert from "node:assert/strict";
import { createServer } from "node:http";
import { test } from "node:test";
import { pauseAskedBy } from "../../storefront/src/patient-fetch.ts";
import { Batches } from "../command/batches.ts";
import { Refused, Unfinished } from "../command/bridge.ts";
import { Lookups } from "../command/lookups.ts";
import { onFreePort } from "../drill/ports.ts";
import { buyerAt, placeOf } from "../shared/draw.ts";
import { nextPollInMs, type EventViews } from "../shared/event-views.ts";
import type { Terms } from "../shared/event.ts";
import { ask } from "../shared/session.ts";

test("a request that is lost is made again, and then waits as long as a limiter asks", async (t) => {
  const timesMs: number[] = [];
  const server = createServer((_, response) => {
    const tries = timesMs.push(performance.now());
    if (tries === 2) response.writeHead(429, { "retry-after": "2" }).end("{}");
    if (tries === 3) response.end('{"ok":true}');
  });
  t.after(() => server.close().closeAllConnections());

  assert.deepEqual(await ask(await onFreePort(server), "welcome"), { ok: true });

  assert(timesMs[2] - timesMs[1] >= 2000);
});

test("two million resting pages ask about once a minute, and all within 7 s of a draw that takes 1.4 s", () => {
  const [opensMs, drawnMs] = [600_000, 601_400];
  const event: EventViews = [
    { opens_us: 1000n * BigInt(opensMs) } as Terms,
    [],
    [],
    undefined,
    undefined,
    undefined,
    2e6,
  ];
  const seconds = new Set<number>();

  for (let page = 0; page < 1000; page++) {
    let [nowMs, polls] = [Math.random() * 60_000, 0];
    for (; nowMs < drawnMs; polls++) nowMs += nextPollInMs(event, nowMs);
    assert(polls <= 14 && nowMs - drawnMs < 7000, `${polls} polls, the last at ${nowMs} ms`);
    seconds.add(Math.floor(nowMs / 1000));
  }

  assert(seconds.size >= 6);
});

test("a burst of look-ups takes a few reads at a time, and each gets its own value", async () => {
  const counts = { reads: 0, underWay: 0, most: 0 };
  const read = async (views: number[]) => {
    counts.most = Math.max(counts.most, ++counts.underWay);
    await new Promise(setImmediate);
    [counts.reads, counts.underWay] = [counts.reads + 1, counts.underWay - 1];
    return { values: views };
  };
  const [lookups, keys] = [new Lookups({ cell: { read } } as never), [...Array(724).keys()]];

  const seen = await Promise.all(keys.map((key) => lookups.read(key as never)));

  assert.deepEqual([seen.map((it) => it.values), counts.reads, counts.most], [keys, 124, 24]);
});

/** Calls for each number at once. Returns how each ended, and how many items each call to the bridge had. */
async function batched(numbers: number[], bytes: number, failure?: Error) {
  const sizes: number[] = [];
  const call = async (method: string, { items, n }: { items: { n: number }[]; n: number }) => {
    sizes.push(items?.length ?? 1);
    if (method === "add" && n < 0) throw new Refused("negative");
    if (method === "add_all" && failure) throw failure;
    return { value: items?.map(({ n }) => (n < 0 ? null : n)) ?? n, height: 1 };
  };
  const batches = new Batches<number>({ call } as never, "add");
  const end = (n: number) =>
    batches.call({ n }, bytes).then(
      ({ value }) => value,
      ({ message }) => message,
    );
  return { endings: await Promise.all(numbers.map(end)), sizes };
}

test("a burst of calls shares a few, within the limit on arguments, and a refused one goes again alone", async () => {
  assert.deepEqual(await batched([0, 1, -2, 3, 4, 5], 5000), {
    endings: [0, 1, "negative", 3, 4, 5],
    sizes: [1, 3, 1, 2],
  });
});

test("the items of a call that fails go again alone, but not those of one that may yet run", async () => {
  assert.deepEqual((await batched([0, 1, 2], 1, new Refused("full"))).endings, [0, 1, 2]);
  assert.deepEqual(await batched([0, 1, 2], 1, new Unfinished("unknown")), {
    endings: [0, "unknown", "unknown"],
    sizes: [1, 2],
  });
});

test("the draw can be undone", () => {
  const draw = { seed: new Uint8Array(32).fill(3), entrants: 40, time_us: 0n };
  for (let buyer = 0; buyer < 45; buyer++) assert.equal(buyerAt(draw, placeOf(draw, buyer)), buyer);
});

// Bug 4073.
test("`Retry-After` is obeyed as seconds and as a date, whatever the device's date is", () => {
  const date = "Sun, 06 Nov 1994 08:49:37 GMT";
  const asked = ["12", "Sun, 06 Nov 1994 08:49:49 GMT", "Sun, 06 Nov 1994 08:00:00 GMT", "soon"];

  const pauses = asked.map((it) => pauseAskedBy(new Headers({ date, "retry-after": it })));

  assert.deepEqual(pauses, [12_000, 12_000, 0, 0]);
});
