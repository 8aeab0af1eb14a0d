import assert from "node:assert/strict";
import { test } from "node:test";
import { Ledger } from "../command/ledger.ts";
import type { PlacedOrder } from "../command/orders.ts";
import type { Payment } from "../command/provider.ts";
import { reconcile } from "../command/reconcile.ts";

const terms = { currency: "GBP", decimals: 2 };
const order = (payment: string, ...refunds: (string | null)[]) => ({
  price: 1999,
  payment,
  tickets: refunds.map((refund) => ({ refund })),
});
const orders = [
  order("Paid", "Refunded", "Pending", "Rejected"),
  order("Declined", null),
  order("Pending", null),
].map((it, buyer) => ({ ...it, charge: { id: `10${buyer}`, reference: `e/${buyer}/0` } })) as PlacedOrder[];
const charge: Payment = { kind: "charge", reference: "e/0/0", amount: 5997, currency: "gbp" };
const refund: Payment = { kind: "refund", reference: "e/0/0/0", amount: 1999, currency: "GBP" };
const differences = (...ledger: Payment[]) =>
  reconcile(terms, orders, new Ledger(ledger), new Ledger(ledger)).differences;

test("payments that are under way, or were made during the report, are no difference", () => {
  const before = [charge, refund, { ...charge, reference: "e/2/0", amount: 1999 }];
  const found = reconcile(
    terms,
    orders,
    new Ledger(before),
    new Ledger([...before, { ...charge, reference: "e/3/0" }]),
  );
  assert.deepEqual(found, { charged: 5997, refunded: 1999, underWay: 2, differences: [] });
});

test("a penny, a repeat or a stray payment is found, even if the totals agree", () => {
  assert.equal(differences({ ...charge, amount: 5998 }, { ...refund, amount: 2000 }).length, 4);
  assert.deepEqual(differences(charge, charge, { ...charge, reference: "e/1/0", amount: 1999 }), [
    'only the provider has the charge "e/1/0" of 19.99 GBP',
    'the provider has repeated the charge "e/0/0" of 59.97 GBP',
    'the provider lacks the refund "e/0/0/0" of 19.99 GBP',
  ]);
});

// Bugs 2101 and 2210.
test("a charge belongs to the order with its entry, whatever their numbers", () => {
  assert.deepEqual(
    differences({ ...charge, reference: "e/7/0", entry: "100" }, { ...refund, reference: "e/7/0/0" }),
    [],
  );
  assert.deepEqual(differences(charge, refund, { ...charge, reference: "e/2/0", amount: 1999, entry: "9" }), [
    'only the provider has the charge "e/2/0" of 19.99 GBP, with the entry 9',
  ]);
});
