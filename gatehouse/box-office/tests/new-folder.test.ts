// A folder's first bridge cannot know what earlier ones have posted, so `serve` answers for it from the provider's ledger.

import assert from "node:assert/strict";
import { cpSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { move } from "../../../sdk/typescript/tests/move.ts";
import { until } from "../drill/crowd.ts";
import { openSale, organiser } from "./sale.ts";

test("a moved event's payments are held while the provider has a charge that the cell has not settled", async (t) => {
  const { place, provider } = organiser;
  await openSale();
  await organiser.killServer();
  provider.ledger.push({ kind: "charge", reference: "summer/ff", amount: 4599, currency: "GBP" });
  const dir = await move(t, place.dir);
  cpSync(join(place.dir, "gatehouse"), join(dir, "gatehouse"), { recursive: true });
  place.dir = dir;
  await organiser.serve();
  const { buyer } = await organiser.join("4242");

  await buyer.order(0, 1, 4599, [null]);

  const hold = () =>
    /`charges`.*Then delete (\S+\.held)/.exec(readFileSync(join(place.out, "serve.log"), "utf8"));
  await until("the warning", async () => hold());
  assert.equal(provider.ledger.length, 1);
  rmSync(hold()![1]);
  await until("the charge", async () => provider.ledger.length === 2);
});
