// The part of `gatehouse report` that says which money has not moved though it should, and what to do about that.

import { setTimeout as sleep } from "node:timers/promises";
import { money, type Currency } from "../shared/event.ts";
import { readOpenPayments, type Doubt, type OpenPayments } from "./open-payments.ts";
import type { PlacedOrder } from "./orders.ts";
import type { Tess } from "./tess.ts";

/** A sale always has payments under way, so only those that outlast this are reported. */
const VERDICT_MS_MAX = 10_000;
const LOOK_EVERY_MS = 500;

/** Resolves with those of the payments that are open now and get no verdict in time. */
export async function awaitVerdicts(tess: Tess, event: string): Promise<OpenPayments> {
  let { charges, refunds } = await readOpenPayments(tess, event);
  const deadlineMs = performance.now() + VERDICT_MS_MAX;
  while (charges.length + refunds.length && performance.now() < deadlineMs) {
    await sleep(LOOK_EVERY_MS);
    const now = await readOpenPayments(tess, event);
    const ids = new Set([...now.charges, ...now.refunds].map(([id]) => id));
    [charges, refunds] = [charges.filter(([id]) => ids.has(id)), refunds.filter(([id]) => ids.has(id))];
  }
  return { charges, refunds };
}

export function unfinished(
  terms: Currency,
  isCancelled: boolean,
  orders: PlacedOrder[],
  overdue: OpenPayments,
  doubts: Doubt[],
): string[] {
  const pricesOf = (state: string | null): number[] =>
    orders.flatMap(({ payment, price, tickets }) =>
      tickets.flatMap(({ refund }) => (payment === "Paid" && refund === state ? price : [])),
    );
  const inDoubt = new Set(doubts.map(({ id }) => id));
  const amountsOf = (open: [string, { amount: number | string }][]): number[] =>
    open.flatMap(([id, { amount }]) => (inDoubt.has(id) ? [] : Number(amount)));
  const line = (what: string, amounts: number[], advice: string): string[] =>
    amounts.length
      ? [
          `${what}: ${amounts.length}, for ${money(
            amounts.reduce((sum, it) => sum + it),
            terms,
          )}. ${advice}`,
        ]
      : [];
  const keepServing = "Keep `gatehouse serve` running. If they stay, its log says why.";
  const retry = isCancelled ? "`gatehouse cancel --confirm` again" : "`gatehouse refund TICKET` for each";
  return [
    ...line("Refunds that the provider rejected", pricesOf("Rejected"), `Ask it why, and then run ${retry}.`),
    ...line(
      "Tickets of the cancelled event whose refunds have not begun",
      isCancelled ? pricesOf(null) : [],
      "If they stay while no refund is open, have the tenant's quota of storage raised.",
    ),
    ...line("Charges without a verdict", amountsOf(overdue.charges), keepServing),
    // A cancelled event is finished only when no refund is open, however new that is.
    ...line(
      "Refunds without a verdict",
      isCancelled && !doubts.length ? pricesOf("Pending") : amountsOf(overdue.refunds),
      keepServing,
    ),
    ...(doubts.length
      ? [
          `Payments in doubt: ${doubts.length}. Look each up at the provider, make any refund there, and run \`gatehouse settle NAME --paid\` or \`--unpaid\`.`,
          ...doubts.map(({ name, reason }) => `  ${name}: ${reason}`),
        ]
      : []),
  ];
}
