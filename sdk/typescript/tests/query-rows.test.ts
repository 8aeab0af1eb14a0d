// Which rows a query is given on a guess. crates/execution/src/query/rows.rs has the same test.

import assert from "node:assert/strict";
import { test } from "node:test";
import { compare } from "../src/bytes.ts";
import { justAfter, Rows } from "../src/query/rows.ts";

/** Reads the rows of these numbers in a map of 500,000, one after another. */
function follow(numbers: number[]) {
  const key = (it: number) => Uint8Array.of(0x6d, 0x2f, it >> 16, it >> 8, it);
  const rows = new Rows();
  for (let [rounds, fetched] = [0, 0]; ; rounds++) {
    rows.beginRun();
    const first = numbers.find((it) => (rows.get(key(it)), rows.missed.length));
    if (first === undefined) return { rounds, fetched };
    const [wanted] = rows.missed;
    const keys = Array.from({ length: Math.min(wanted.limit, 500_000 - first) }, (_, at) => key(first + at));
    const page = keys.filter((it) => compare(it, wanted.end) < 0).map((key) => ({ key, value: key }));
    fetched += page.length;
    rows.add(wanted, page, false);
  }
}

// Bug 4541.
test("a run that hops about a map is given few rows, and one that goes through it ever more", () => {
  let at = 1;
  const { fetched } = follow(Array.from({ length: 150 }, () => (at = (at * 110_351 + 12_345) % 499_979)));
  assert(fetched < 15_000, String(fetched));

  assert(follow(Array.from({ length: 100_000 }, (_, at) => at)).rounds <= 6);
});

// Bug 4787.
test("a run's guesses do not each search all that is known of absent keys", () => {
  const key = (it: number) => Uint8Array.of(0x6d, 0x2f, it >> 8, it);
  const rows = new Rows();
  for (let at = 1000; at < 61_000; at++)
    rows.add({ start: key(at), end: justAfter(key(at)), reverse: false }, [], true);
  const cpuOfRun = (guesses: number) => {
    const began = process.cpuUsage();
    rows.beginRun();
    for (let at = guesses; at > 0; at--) assert.equal(rows.get(key(at)), undefined);
    const { user, system } = process.cpuUsage(began);
    return user + system;
  };

  // The first run pays for compiling.
  const [, ofOne, ofAll] = [1, 1, 250].map(cpuOfRun);

  assert(ofAll < 15 * ofOne, `${ofAll} µs against ${ofOne}`);
});
