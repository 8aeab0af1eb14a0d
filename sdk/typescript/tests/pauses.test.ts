import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client } from "../src/index.ts";
import { query } from "../src/query/index.ts";
import { deploy, network, patient, tess } from "./network.ts";

test("a paused cell answers queries, and a call to it runs once the pause has ended", async () => {
  const listings = (await deploy("../testing/cells/listings"))(new Client(network));
  const digest = async () => (await query(listings, "digest", { reads: [{ Get: 0 }] }, patient())) as any;
  const before = await digest();
  tess("pause", "listings0", "--seconds=600");

  const call = listings.call("fill", { from: 0, to: 1, padding_bytes: 8 }, patient());
  assert.equal(await Promise.race([call, setTimeout(2000, "waiting")]), "waiting");
  assert.deepEqual((await digest()).reply, before.reply);

  tess("pause", "listings0", "--end");
  assert.equal((await call).kind, "replied");
  assert.notDeepEqual((await digest()).reply, before.reply);
});
