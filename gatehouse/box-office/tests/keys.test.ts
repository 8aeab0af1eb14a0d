import assert from "node:assert/strict";
import { test } from "node:test";
import type { Store } from "@tessellate/client";
import { Keys } from "../pages/keys.ts";
import type { Welcome } from "../shared/session.ts";

function browser(items: Map<string, string>, network: string) {
  const save: Store["save"] = async (name, change) =>
    items.set(name, change(items.get(name) ?? null)).get(name)!;
  const welcome = { origin_network: "n", network: { id: network }, cell: "0.1.1" } as Welcome;
  return () => Keys.open({ save } as Required<Store>, [...items.keys()], welcome, "buyer");
}

const keysOfVersion13 = (...bytes: string[]) =>
  browser(new Map([["gatehouse.n.0.1.1.buyer", bytes.map((it) => it.repeat(32)).join(" ")]]), "n");

// Bug 813.
test("a key that version 13's page made between two moves is used after them, and no other event's is", async () => {
  const items = new Map([
    ["gatehouse.between.0.1.1.buyer", "01".repeat(32)],
    ["gatehouse.between.0.1.1.gate", "02".repeat(32)],
    ["gatehouse.between.0.1.2.buyer", "03".repeat(32)],
    ["gatehouse.unrelated.0.1.1.buyer", "04".repeat(32)],
    ["gatehouse.unrelated.0.1.1.buyer.notes", "{}"],
  ]);
  for (const network of ["third", "fourth"])
    assert.deepEqual(
      (await browser(items, network)()).all.map(([first]) => first),
      [1],
    );
});

test("a key that version 13's page added for a sign-in keeps its account, and that page's first key takes none", async () => {
  assert((await keysOfVersion13("02", "01")()).hasAskedFor(7));
  assert(!(await keysOfVersion13("01")()).hasAskedFor(7));
});

// Bug 1651.
test("after a sign-in has failed, the first key still takes no account unasked", async () => {
  const open = keysOfVersion13("01");
  await (await open()).keep(new Uint8Array(32), 3);
  assert(!(await open()).hasAskedFor(7));
});
