// Compares the cell's orders with the provider's ledger, payment by payment, since equal totals can hide two errors.

import { decimal, type Currency } from "../shared/event.ts";
import { isNumbered, type Ledger } from "./ledger.ts";
import type { PlacedOrder } from "./orders.ts";
import type { Payment } from "./provider.ts";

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
  terms: Currency,
  orders: PlacedOrder[],
  before: Ledger,
  after: Ledger,
): Reconciliation {
  /** By reference, the ids of the orders' charges. Any other charge with a numbered reference is of an order that a restore lost. */
  const ids = new Map<string, string[]>();
  const describe = ({ kind, reference, amount, currency, entry }: Payment): string => {
    const isTelling = kind === "charge" && entry && isNumbered(reference) && ids.has(reference);
    return `${kind} ${JSON.stringify(reference)} of ${decimal(amount, terms)} ${currency.toUpperCase()}${isTelling && !ids.get(reference)!.includes(entry) ? `, with the entry ${entry}` : ""}`;
  };
  const [settled, pending, sums] = [new Set<string>(), new Set<string>(), { charge: 0, refund: 0 }];
  const note = (kind: Payment["kind"], reference: string, amount: number, state: string | null): void => {
    const isSettled = state === "Paid" || state === "Refunded";
    if (isSettled) sums[kind] += amount;
    if (isSettled || state === "Pending")
      (isSettled ? settled : pending).add(describe({ kind, reference, amount, currency: terms.currency }));
  };
  for (const { charge, price, payment, tickets } of orders) {
    // An order that ran again after a restore was charged under the reference that it had first.
    const reference = after.withEntry("charge", charge.id)?.reference ?? charge.reference;
    if (charge.id) ids.set(reference, [...(ids.get(reference) ?? []), charge.id]);
    note("charge", reference, price * tickets.length, payment);
    tickets.forEach(({ refund }, index) => note("refund", `${reference}/${index}`, price, refund));
  }

  const [differences, theirs] = [[] as string[], new Set<string>()];
  for (const it of before.payments.map(describe))
    if (!settled.has(it) && !pending.has(it)) differences.push(`only the provider has the ${it}`);
  for (const it of after.payments.map(describe)) {
    if (theirs.has(it)) differences.push(`the provider has repeated the ${it}`);
    theirs.add(it);
  }
  for (const it of settled) if (!theirs.has(it)) differences.push(`the provider lacks the ${it}`);
  return { charged: sums.charge, refunded: sums.refund, underWay: pending.size, differences };
}
