// An event that protocol version 15's Gatehouse was selling, and whose provider remembers more than it does, as after a restore.
// `event-15.wasm.gz` is that release's cell.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { encode } from "@tessellate/client";
import { until } from "../drill/crowd.ts";
import { call, deployEarlier, publicKey } from "./earlier-release.ts";
import { buyStanding, openSale, organiser, read, referenceOf } from "./sale.ts";

/** As version 15 made it, for a ticket's first refund. */
function refundId(charge: string) {
  const content = encode({ tuple: ["u128", "u8", "u32"] }, [BigInt(charge), 0, 0]);
  const hash = createHash("sha256").update(content).digest().subarray(0, 16).reverse().toString("hex");
  return String((1n << 127n) | (BigInt(`0x${hash}`) >> 33n));
}

// Bugs 2005, 2101 and 2210.
test("its payments keep their references and ids, and none is taken for a lost one", async () => {
  await deployEarlier("event-15.wasm.gz");
  const [ann, fingerprint] = [publicKey("ann"), "ff".repeat(16)];
  const sealed = (value: unknown) => ({ person: "summer/0", value });
  call("event-summer", "enrol", ann, fingerprint, null);
  call(
    "event-summer",
    "set_details",
    ann,
    1,
    fingerprint,
    sealed("token"),
    sealed({ name: "Ann", email: "a@b" }),
  );
  const ids = [0, 1, 2, 3, 4].map((order): string => {
    call("ann", "order", order, 1, 4599, [[null, "00".repeat(32)]], { time_s: 0, random: "00".repeat(16) });
    return read("charge_ids", `[0,${order}]`);
  });
  for (const id of ids.slice(0, 4)) call("event-summer", "charged", id, 200);
  const { provider } = organiser;
  const paid = (kind: "charge" | "refund", reference: string, entry?: string) =>
    provider.ledger.push({ kind, reference: `summer/${reference}`, amount: 4599, currency: "GBP", entry });
  paid("charge", "0/0", ids[0]);
  // Order 1 was charged under another buyer's number, 2 has been refunded, and lost orders had the numbers of 3 and 4.
  paid("charge", "7/1", ids[1]);
  for (const [kind, reference, entry] of [
    ["charge", "0/2", ids[2]],
    ["refund", "0/2/0", "1"],
    ["charge", "0/3", "2"],
    ["charge", "0/3", ids[3]],
    ["charge", "0/4", undefined],
  ] as const)
    paid(kind, reference, entry);
  const posted = new Set<string>();
  provider.intercept = ({ charge, reference }) =>
    charge ? (posted.add(`${charge} ${reference}`), 200) : reference === "summer/0/4" ? 422 : undefined;
  const state = (order: number) => read("orders", `[0,${order}]`);
  await assert.rejects(organiser.run("report"), /run `gatehouse deploy` first/);

  await openSale();
  const { number } = await buyStanding("4111", "Bob");
  assert.equal(provider.ledger.at(-1)!.reference, referenceOf(number, 0));
  for (const order of [0, 1, 2, 3]) await organiser.run("refund", `summer/0/${order}/0`);

  await until("the refunds", async () => [0, 1, 2].every((it) => state(it).tickets[0].refund === "Refunded"));
  await until("the unclear charge", async () => read("unclear_charges").length);
  assert.deepEqual(
    read("refunds").map(([id]: string[]) => id),
    [refundId(ids[3])],
  );
  await assert.rejects(
    organiser.run("report"),
    /in doubt: 2.*\n.*summer\/0\/4: .*\n.*summer\/0\/3\/0: .*several charges/,
  );
  await assert.rejects(organiser.run("settle", "summer/0/0/0", "--paid"), /has no doubt/);
  await organiser.run("settle", "summer/0/3/0", "--paid");
  await organiser.run("settle", "summer/0/4", "--unpaid");

  assert.deepEqual([state(3).tickets[0].refund, state(4).payment], ["Refunded", "Declined"]);
  assert.deepEqual([...posted].sort(), ["summer/0/0 summer/0/0/0", "summer/7/1 summer/7/1/0"]);
});
