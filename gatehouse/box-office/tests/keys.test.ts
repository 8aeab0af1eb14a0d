import assert from "node:assert/strict";
import { test } from "node:test";
import type { Store } from "@tessellate/client";
import { Keys } from "../pages/keys.ts";
import type { Welcome } from "../shared/session.ts";

function keysOfVersion13(...bytes: string[]) {
  const items = new Map([["gatehouse.n.0.1.1.buyer", bytes.map((it) => it.repeat(32)).join(" ")]]);
  const save: Store["save"] = async (name, change) =>
    items.set(name, change(items.get(name) ?? null)).get(name)!;
  return () =>
    Keys.open(
      { save } as Required<Store>,
      { origin_network: "n", network: { id: "n" }, cell: "0.1.1" } as Welcome,
      "buyer",
    );
}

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
