// The charges and refunds that have no verdict, and which of them need the organiser's.

import type { Due, Ledger } from "./ledger.ts";
import type { PlacedOrder } from "./orders.ts";
import { RefundCheck, type Refund } from "./refund-check.ts";
import type { Tess } from "./tess.ts";

export interface OpenPayments {
  charges: [string, Omit<Due, "id"> & { order: [number, number] }][];
  refunds: [string, Refund][];
}

export interface Doubt {
  /** Of the order or the ticket. */
  name: string;
  id: string;
  /** The cell's method that takes the verdict. */
  method: "charged" | "refunded";
  reason: string;
}

export async function readOpenPayments(tess: Tess, event: string): Promise<OpenPayments> {
  const [charges, refunds] = await Promise.all([
    tess.read<OpenPayments["charges"]>(event, "charges"),
    tess.read<OpenPayments["refunds"]>(event, "refunds"),
  ]);
  return { charges, refunds };
}

/** The arguments must have been read in their order. */
export async function readDoubts(
  tess: Tess,
  event: string,
  { charges, refunds }: OpenPayments,
  ledger: Ledger,
  orders: PlacedOrder[],
): Promise<Doubt[]> {
  const unclear = new Map(await tess.read<[string, string][]>(event, "unclear_charges"));
  const [check, doubts] = [new RefundCheck(ledger, orders), [] as Doubt[]];
  for (const [id, it] of charges) {
    if (!unclear.has(id) || ledger.hasCharge({ ...it, id }) !== "perhaps") continue;
    const reason = `the provider turns its charge away, and its payment ${it.reference} may be another order's`;
    doubts.push({ name: [event, ...it.order].join("/"), id, method: "charged", reason });
  }
  for (const [id, it] of refunds) {
    const [decision, name] = [check.decide(id, it), [event, ...it.order, it.ticket].join("/")];
    if (decision.action === "hold")
      doubts.push({ name, id, method: "refunded", reason: `its refund is held, since ${decision.reason}` });
  }
  return doubts;
}
