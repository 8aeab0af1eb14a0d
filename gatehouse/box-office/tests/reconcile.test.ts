import assert from "node:assert/strict";
import { test } from "node:test";
import type { Payment } from "../command/provider.ts";
import { reconcile, type Orders } from "../command/reconcile.ts";

const terms = { id: "e", currency: "GBP", decimals: 2 };
const order = (payment: string, ...refunds: (string | null)[]) => ({
  price: 1999,
  payment,
  tickets: refunds.map((refund) => ({ refund })),
});
const orders = [
  order("Paid", "Refunded", "Pending", "Rejected"),
  order("Declined", null),
  order("Pending", null),
].map((it, buyer) => [[buyer, 0], it]) as Orders;
const charge: Payment = { kind: "charge", reference: "e/0/0", amount: 5997, currency: "gbp" };
const refund: Payment = { kind: "refund", reference: "e/0/0/0", amount: 1999, currency: "GBP" };

test("payments that are under way, or were made during the report, are no difference", () => {
  const before = [charge, refund, { ...charge, reference: "e/2/0", amount: 1999 }];
  const found = reconcile(terms, orders, before, [...before, { ...charge, reference: "e/3/0" }]);
  assert.deepEqual(found, { charged: 5997, refunded: 1999, underWay: 2, differences: [] });
});

test("a penny, a repeat or a stray payment is found, even if the totals agree", () => {
  const differences = (...ledger: Payment[]) => reconcile(terms, orders, ledger, ledger).differences;
  assert.equal(differences({ ...charge, amount: 5998 }, { ...refund, amount: 2000 }).length, 4);
  assert.deepEqual(differences(charge, charge, { ...charge, reference: "e/1/0", amount: 1999 }), [
    'only the provider has the charge "e/1/0" of 19.99 GBP',
    'the provider has repeated the charge "e/0/0" of 59.97 GBP',
    'the provider lacks the refund "e/0/0/0" of 19.99 GBP',
  ]);
});
