// The recorded exchanges of `tess_client::solo`, which this client must repeat to the millisecond. Its test says what the fields mean.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { simulate, type Scene } from "./scenes.ts";

const FILE = new URL("../../../crates/client/tests/exchanges.json", import.meta.url);
const PLAYED_MS = 45_000;
const exchanges: (Scene & { name: string; record: string })[] = JSON.parse(readFileSync(FILE, "utf8"));

for (const { name, record, ...scene } of exchanges)
  test(name, async (t) => {
    const acts = await simulate(t)(scene, PLAYED_MS);

    assert.equal([...acts].map(([ms, of]) => ms + of.sort().join("")).join(" "), record);
  });
