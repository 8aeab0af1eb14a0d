import assert from "node:assert/strict";
import { test } from "node:test";
import { readOrders } from "../command/orders.ts";
import { Tess } from "../command/tess.ts";

// Bug 1521.
test("an event is found without a word from other subnets", async (t) => {
  const tess = new Tess({ dir: "", tenant: "1", tess: "" });
  t.mock.method(tess, "isOffice", async () => true);
  t.mock.method(tess, "run", async (...words: string[]) => {
    if (words[0] === "read") return [{ cell: "2.1.1", value: {} }];
    assert.deepEqual(words, ["cells", "--subnet=2"]);
    return [{ cell: "2.1.1", name: "event-summer", module: "ab" }];
  });

  assert.equal((await tess.deployed("summer")).module, "ab");
});

// Bug 4088. A part ends between two orders of one buyer.
test("a large event's orders are read in parts, and each comes once with its id", async (t) => {
  const tess = new Tess({ dir: "", tenant: "1", tess: "" });
  const keys = Array.from({ length: 45_000 }, (_, at) => [Math.floor(at / 3), at % 3]);
  t.mock.method(tess, "run", async (...words: string[]) => {
    const [map, flag] = [words[2], (name: string) => words.find((it) => it.startsWith(name))?.split("=")[1]];
    if (map === "terms") return [{ value: { currency: "GBP" } }];
    assert(Number(flag("--limit")) < 25_000, "all are asked for at once");
    const [buyer, number] = JSON.parse(flag("--from") ?? "[0,0]");
    const rows = keys.map((key, at) => [key, map === "orders" ? { price: 1, tickets: [] } : `${at + 1}`]);
    return [{ value: rows.slice(3 * buyer + number).slice(0, Number(flag("--limit"))) }];
  });

  const orders = await readOrders(tess, "summer");

  assert.deepEqual(
    orders.map(({ key, charge }) => [key, charge.id]),
    keys.map((key, at) => [key, `${at + 1}`]),
  );
});
