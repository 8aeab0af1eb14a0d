import assert from "node:assert/strict";
import { test } from "node:test";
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
