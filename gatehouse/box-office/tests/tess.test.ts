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

// What is left of bug 4088.
test("open bug: all orders are asked for in one read, which a thin link may not carry in time", async (t) => {
  const tess = new Tess({ dir: "", tenant: "1", tess: "" });
  const { mock } = t.mock.method(tess, "run", async () => [{ value: [] }]);

  await readOrders(tess, "summer");

  assert.deepEqual(mock.calls[0].arguments, ["read", "event-summer", "orders"]);
});
