import assert from "node:assert/strict";
import { before, test } from "node:test";
import { Client, type Bounds, type Cell, type Cursor } from "../src/index.ts";
import { deploy, network, patient } from "./network.ts";

const shows = [
  { city: "Leeds", day: 9, slot: "Matinee" },
  { city: "York", day: -1, slot: { Evening: true } },
  { city: "York", day: 5, slot: "Matinee" },
  { city: "York", day: 5, slot: { Late: { hour: null } } },
  { city: "Yorkshire", day: 0, slot: "Matinee" },
];

let listings: Cell;
before(async () => {
  listings = (await deploy("../testing/cells/listings"))(new Client(network));
  await listings.call("list", { shows: shows.map((show, i) => [show, i]) }, patient());
  await listings.call("fill", { from: 0, to: 1000, padding_bytes: 500 }, patient());
});

const countDown = (from: number, length: number) => Array.from({ length }, (_, i) => from - i);

test("a map is read by a prefix, in reverse and up to a limit", async () => {
  const cases: [Bounds<unknown>, number[]][] = [
    [{ prefix: { city: "York" } }, [1, 2, 3]],
    [{ prefix: { day: 5, city: "York" }, reverse: true }, [3, 2]],
    [{ reverse: true, limit: 2 }, [4, 3]],
    [{ prefix: { city: "York" }, from: { city: "York", day: 0 }, to: { city: "Z" } }, [2, 3]],
    [{ from: shows[3], to: shows[1], reverse: true }, []],
  ];
  for (const [bounds, places] of cases) {
    const { values } = await listings.read([listings.map("shows", bounds)], patient());
    assert.deepEqual(
      values[0],
      places.map((i) => [shows[i], i]),
    );
  }
  assert.throws(() => listings.map("shows", { prefix: { day: 5 } }), /not the first fields/);
  assert.throws(() => listings.map("rows", { prefix: 5 }), /only one/);
});

test("a read in reverse goes on over several pages, and so does a cursor", async () => {
  const { values } = await listings.read(
    [listings.map("rows", { to: 990, limit: 700, reverse: true })],
    patient(),
  );
  assert.deepEqual(
    values[0].map(([number]) => number),
    countDown(989, 700),
  );

  const numbers: unknown[] = [];
  let cursor: Cursor<unknown> | undefined;
  do {
    const page = await listings.page("rows", { from: 900, limit: 30, reverse: true, cursor }, patient());
    numbers.push(...page.values.map(([number]) => number));
    cursor = page.cursor;
  } while (cursor);
  assert.deepEqual(numbers, countDown(999, 100));
});

test("a watch of a map's last entry follows it", async () => {
  const seen: unknown[] = [];
  for await (const { values } of listings.watch(
    [listings.map("rows", { limit: 1, reverse: true })],
    patient(),
  )) {
    if (seen.push(values[0][0][0]) === 2) break;
    await listings.call("fill", { from: 5000, to: 5001, padding_bytes: 0 }, patient());
  }
  assert.deepEqual(seen, [999, 5000]);
});
