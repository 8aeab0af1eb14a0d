// Compares the cell's orders with the provider's ledger, payment by payment, since equal totals can hide two errors.

import { decimal, type Currency, type Order } from "../shared/event.ts";
import type { Payment } from "./provider.ts";
import type { Json } from "./tess.ts";

export type Orders = [[number, number], Json<Order>][];

export interface Reconciliation {
  charged: number;
  refunded: number;
  underWay: number;
  differences: string[];
}

/**
 * The ledger is read `before` and `after` the orders, so that a sale may go on meanwhile. The cell must know all that the first has, and
 * the second must have all that the cell has settled.
 */
export function reconcile(
  terms: Currency & { id: string },
  orders: Orders,
  before: Payment[],
  after: Payment[],
): Reconciliation {
  const describe = ({ kind, reference, amount, currency }: Payment): string =>
    `${kind} ${JSON.stringify(reference)} of ${decimal(amount, terms)} ${currency.toUpperCase()}`;
  const [settled, pending, sums] = [new Set<string>(), new Set<string>(), { charge: 0, refund: 0 }];
  const note = (kind: Payment["kind"], reference: string, amount: number, state: string | null): void => {
    const isSettled = state === "Paid" || state === "Refunded";
    if (isSettled) sums[kind] += amount;
    if (isSettled || state === "Pending")
      (isSettled ? settled : pending).add(describe({ kind, reference, amount, currency: terms.currency }));
  };
  for (const [[buyer, number], { price, payment, tickets }] of orders) {
    const reference = `${terms.id}/${buyer}/${number}`;
    note("charge", reference, price * tickets.length, payment);
    tickets.forEach(({ refund }, index) => note("refund", `${reference}/${index}`, price, refund));
  }

  const [differences, theirs] = [[] as string[], new Set<string>()];
  for (const it of before.map(describe))
    if (!settled.has(it) && !pending.has(it)) differences.push(`only the provider has the ${it}`);
  for (const it of after.map(describe)) {
    if (theirs.has(it)) differences.push(`the provider has repeated the ${it}`);
    theirs.add(it);
  }
  for (const it of settled) if (!theirs.has(it)) differences.push(`the provider lacks the ${it}`);
  return { charged: sums.charge, refunded: sums.refund, underWay: pending.size, differences };
}
