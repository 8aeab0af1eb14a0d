// Decides from the provider's ledger whether a refund may be posted. A refund names its charge only by a reference. After a restore, a
// numbered reference may name a lost order's charge, and a refund from before protocol version 15 may have been paid under another key.

import { isNumbered, isOfAmount, type Ledger } from "./ledger.ts";
import type { PlacedOrder } from "./orders.ts";

/** An entry of the cell's outbox. */
export interface Refund {
  reference: string;
  charge: string;
  amount: number | string;
  currency: string;
  order: [number, number];
  ticket: number;
}

export type Decision = { action: "post"; charge: string } | { action: "settle" } | Hold;
type Hold = { action: "hold"; reason: string };

/** An order's call runs this soon after its device has made it, unless it has waited or has been sent again. */
const PROMPT_S = 2;

export class RefundCheck {
  readonly #orders: Map<string, PlacedOrder>;
  /** Of the charges without an `entry` that are no present order's. Each may be that of an order which has another number now. */
  readonly #strayAmounts = new Set<number>();
  /** By amount, how many orders have such a charge and may have run twice. Two of one amount may each have the other's numbers. */
  readonly #lateOrders = new Map<number, number>();

  /** Only refunds of numbered charges need the `orders`, which must have been read after the ledger. */
  constructor(
    readonly ledger: Ledger,
    orders: PlacedOrder[],
  ) {
    this.#orders = new Map(orders.map((it) => [it.key.join("/"), it]));
    const unmatched = new Map(
      orders.filter((it) => it.payment !== "Declined").map(({ charge }) => [charge.reference, charge]),
    );
    for (const it of ledger.numberedCharges) {
      const due = unmatched.get(it.reference);
      if (due && isOfAmount(due, it)) unmatched.delete(it.reference);
      else if (!it.entry) this.#strayAmounts.add(it.amount);
    }
    for (const order of orders) {
      const { id, reference, amount } = order.charge;
      if (isNumbered(reference) && mayHaveRunTwice(order) && !ledger.withEntry("charge", id))
        this.#lateOrders.set(Number(amount), (this.#lateOrders.get(Number(amount)) ?? 0) + 1);
    }
  }

  decide(id: string, refund: Refund): Decision {
    if (this.ledger.withEntry("refund", id)) return { action: "settle" };
    const charge = this.#chargeOf(refund);
    if (typeof charge !== "string") return charge;
    if (this.ledger.withReference("charge", charge).length > 1)
      return hold(`the provider has several charges ${charge}`);
    const paid = this.ledger.withReference("refund", `${charge}/${refund.ticket}`);
    if (!paid.length) return { action: "post", charge };
    return paid.some((it) => isOfAmount(refund, it))
      ? { action: "settle" }
      : hold(`the provider has a refund ${paid[0].reference} of another amount`);
  }

  /** The reference under which the provider has the charge. An order that ran again after a restore may have another in the cell. */
  #chargeOf({ charge, order }: Refund): string | Hold {
    if (!isNumbered(charge))
      return (
        this.ledger.withEntry("charge", BigInt(`0x${charge.split("/")[1]}`).toString())?.reference ?? charge
      );
    const placed = this.#orders.get(order.join("/"));
    if (placed?.charge.reference !== charge) return hold("the cell no longer has its order");
    const due = placed.charge;
    const own = this.ledger.withEntry("charge", due.id);
    if (own) return own.reference;
    if (this.ledger.hasCharge(due) === "no") return hold(`the provider lacks its charge, ${charge}`);
    if (mayHaveRunTwice(placed) && this.#lateOrders.get(Number(due.amount))! > 1)
      return hold(
        `the provider's charge ${charge} has no \`entry\`, and may be that of another order of its amount`,
      );
    // The call of an order without an id never ran again, so that one was charged under its own numbers.
    return due.id && this.#strayAmounts.has(Number(due.amount))
      ? hold(`the provider's charge ${charge} has no \`entry\`, and may be that of an order which was lost`)
      : charge;
  }
}

/** A charge's id begins with the second in which the device made the order. A restore takes longer than a prompt call does. */
function mayHaveRunTwice({ charge: { id }, time_us }: PlacedOrder): boolean {
  if (!id) return false;
  const madeS = Number(BigInt.asUintN(32, BigInt(id) >> 95n));
  return !(Math.abs(time_us / 1e6 - madeS) <= PROMPT_S);
}

function hold(reason: string): Hold {
  return { action: "hold", reason };
}
