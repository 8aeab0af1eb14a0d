// Bugs 2005, 2101 and 2210: what a ledger says of a payment after a restore.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Ledger } from "../command/ledger.ts";
import type { PlacedOrder } from "../command/orders.ts";
import type { Payment } from "../command/provider.ts";
import { RefundCheck } from "../command/refund-check.ts";

const money = { amount: 500, currency: "GBP" };
const charge = (reference: string, entry?: string): Payment => ({
  kind: "charge",
  reference,
  entry,
  ...money,
});
const refund = (reference: string, entry?: string): Payment => ({
  ...charge(reference, entry),
  kind: "refund",
});

/** Of the refund 9, for an order with this reference and id. It gives the reference of the charge to post it for, or what is done instead. */
function decide(reference: string, id: string | null, ...payments: Payment[]) {
  const order = { key: [1, 0], payment: "Paid", charge: { id, reference, ...money } } as PlacedOrder;
  const entry = { reference: `${reference}/0`, charge: reference, order: order.key, ticket: 0, ...money };
  const decision = new RefundCheck(new Ledger(payments), [order]).decide("9", entry);
  return decision.action === "post" ? decision.charge : decision.action;
}

test("a refund names its charge as the provider has it", () => {
  assert.equal(decide("e/1/0", "7", charge("e/1/0", "7"), charge("e/2/0", "8")), "e/1/0");
  assert.equal(decide("e/1/0", "7", charge("e/1/0")), "e/1/0");
  assert.equal(decide("e/1/0", null, charge("e/1/0", "3"), charge("e/2/0")), "e/1/0");
  assert.equal(decide("e/ff", "255"), "e/ff");
  assert.equal(decide("e/1/0", "7", charge("e/1/0", "8"), charge("e/2/0", "7")), "e/2/0");
  assert.equal(decide("e/ff", "255", charge("e/2/0", "255")), "e/2/0");
  assert.equal(decide("e/1/0", "255", charge("e/ff", "255")), "e/ff");
});

test("one that the provider has paid is not posted, under whichever key that was", () => {
  assert.equal(decide("e/1/0", null, charge("e/1/0"), refund("e/1/0/0", "4")), "settle");
  assert.equal(decide("e/1/0", "7", charge("e/2/0", "7"), refund("e/2/0/0")), "settle");
  assert.equal(decide("e/1/0", "7", charge("e/1/0"), charge("e/1/0"), refund("e/1/0/0", "9")), "settle");
  assert.equal(decide("e/1/0", null, charge("e/1/0"), refund("e/1/0/1")), "e/1/0");
});

test("one whose charge is missing, or may be another order's, is held", () => {
  assert.equal(decide("e/1/0", null), "hold");
  assert.equal(decide("e/1/0", "7", charge("e/1/0", "8")), "hold");
  assert.equal(decide("e/1/0", "7", charge("e/1/0"), charge("e/2/0")), "hold");
  assert.equal(decide("e/1/0", "7", charge("e/1/0", "8"), charge("e/1/0", "7"), refund("e/1/0/0")), "hold");
  assert.equal(decide("e/1/0", null, { ...charge("e/1/0"), amount: 1000 }), "hold");
});

test("a numbered reference alone settles no charge", () => {
  const has = (reference: string, id: string | null, paid: Payment) =>
    new Ledger([paid]).hasCharge({ id, reference, ...money });
  assert.equal(has("e/1/0", "7", charge("e/1/0")), "perhaps");
  assert.equal(has("e/1/0", null, charge("e/1/0", "8")), "perhaps");
  assert.equal(has("e/1/0", "7", charge("e/1/0", "8")), "no");
  assert.equal(has("e/1/0", "7", charge("e/2/0", "7")), "yes");
  assert.equal(has("e/ff", "255", charge("e/ff")), "yes");
});

// Bug 2210. Each order is given by how many seconds after its making it ran.
test("two orders that may have swapped their numbers are held, unless the ledger has their entries", () => {
  const actions = (delaysS: number[], hasEntries = false) => {
    const orders = delaysS.map((delayS, buyer) => {
      const id = String((1n << 127n) | (1_000n << 95n) | BigInt(buyer));
      const due = { id, reference: `e/${buyer}/0`, ...money };
      return {
        key: [buyer, 0],
        payment: "Paid",
        time_us: (1_000 + delayS) * 1e6,
        charge: due,
      } as PlacedOrder;
    });
    const ledger = new Ledger(
      orders.map((it) => charge(it.charge.reference, hasEntries ? it.charge.id! : undefined)),
    );
    return orders.map(({ key, charge: { reference } }) => {
      const entry = { reference: `${reference}/0`, charge: reference, order: key, ticket: 0, ...money };
      return new RefundCheck(ledger, orders).decide("9", entry).action;
    });
  };

  assert.deepEqual(actions([60, 1, 70]), ["hold", "post", "hold"]);
  assert.deepEqual(actions([60, 1, 1]), ["post", "post", "post"]);
  assert.deepEqual(actions([60, 70], true), ["post", "post"]);
});
