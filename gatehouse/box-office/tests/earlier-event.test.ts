// An event that protocol version 13's Gatehouse was selling. `event-13.wasm.gz` is that release's cell.

import assert from "node:assert/strict";
import { createHash, createHmac } from "node:crypto";
import { test } from "node:test";
import { encode, toHex } from "@tessellate/client";
import { tess } from "../../../sdk/typescript/tests/network.ts";
import { readSecretKey } from "../command/tess.ts";
import { until } from "../drill/crowd.ts";
import { Buyer } from "../shared/buyer.ts";
import { writeCode } from "../shared/codes.ts";
import { Session } from "../shared/session.ts";
import { call, deployEarlier, keyFile, publicKey } from "./earlier-release.ts";
import { keyring, openSale, organiser, read } from "./sale.ts";

const sha256 = (it: string | Uint8Array) => createHash("sha256").update(it).digest("hex");
const plainHash = (card: string) => sha256(`summer/${sha256(card)}`).slice(0, 32);

/** Ann has used two cards, tried the second on another device, and ordered a ticket. Bob has joined. Resolves with her code. */
async function sellAsVersion13() {
  const cell = await deployEarlier("event-13.wasm.gz");

  for (const [name, card, first] of [
    ["ann", "41", "41"],
    ["ann", "42", "41"],
    ["bob", "43", "43"],
  ]) {
    const sealed = (value: unknown) => ({ person: `summer/${plainHash(first)}`, value });
    call(
      "event-summer",
      "enrol",
      publicKey(name),
      plainHash(card),
      sealed("token"),
      sealed({ name, email: "a@b" }),
    );
  }
  tess("sealing", "key", `summer/${plainHash("42")}`);
  const mac = createHmac("sha256", readSecretKey(keyFile("ann"))).update(
    encode("string", `gatehouse/ticket/${cell}/0/0`),
  );
  const secret = new Uint8Array(mac.digest().subarray(0, 16));
  call("ann", "order", 0, 1, 4599, [[null, sha256(secret)]]);
  call("event-summer", "charged", await until("the charge", async () => read("charges")[0]?.[0]), 200);
  return { buyer: 0, number: 0, ticket: 0, secret };
}

test("its tickets still admit, its cards' hashes get a key, and its buyers can be forgotten whole", async () => {
  const code = await sellAsVersion13();
  await assert.rejects(organiser.run("serve"), /run `gatehouse deploy` first/);
  const before = tess("cells").match(/"module":"\w+"/)![0];
  organiser.edit({ currency: '"EUR"' });
  await assert.rejects(organiser.run("deploy"), /`currency` cannot change/);
  assert(tess("cells").includes(before));
  organiser.edit({ currency: '"GBP"', buyers_per_minute: "1" });
  const drawn = read("draw").time_us;
  assert.match((await organiser.run("deploy")).stdout, /needs a restart/);
  // Bug 1783: only the new module moves the time from which turns count.
  assert.equal(read("terms").buyers_per_minute, 1);
  assert.notEqual(read("draw").time_us, drawn);
  // Bug 2270.
  assert.equal(read("reserve").held, 128 * 1024);
  await openSale();

  const stored = new Map(read("fingerprints"));
  assert.deepEqual([...stored.values()].sort(), [0, 0, 1]);
  for (const card of ["41", "42", "43"]) {
    assert(!stored.has(plainHash(card)));
    await assert.rejects(organiser.join(card), /already has a place/);
  }

  const ann = new Buyer(new Session(organiser.site, organiser.welcome, readSecretKey(keyFile("ann"))));
  await ann.order(1, 0, 8950, [3]);
  assert.equal(ann.code(0, 0, 0), writeCode(code));
  const gate = organiser.device();
  await organiser.run("add-gate", toHex(gate.key), "North");
  assert.equal((await gate.call("admit", { code })).kind, "replied");

  await until("the provider's answer", async () => read("orders", "[0,1]")?.payment === "Declined");
  await organiser.run("forget", "summer/0", "--confirm");
  assert.deepEqual(keyring(), [JSON.stringify({ person: `summer/${plainHash("43")}` })]);
});
