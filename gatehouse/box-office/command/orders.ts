// The event's orders, each with what it asked of the provider.

import type { Order } from "../shared/event.ts";
import type { Due } from "./ledger.ts";
import type { Json, Tess } from "./tess.ts";

type Key = [buyer: number, number: number];

export interface PlacedOrder extends Json<Order> {
  /** As on its tickets, such as `summer/17/0`. */
  name: string;
  key: Key;
  charge: Due;
}

/** The cell's `payment_ids::reference`. */
export function referenceOf(event: string, key: Key, referenceId: string | null): string {
  return `${event}/${referenceId ? BigInt(referenceId).toString(16) : key.join("/")}`;
}

/** Fails if the cell is of an earlier release. */
export async function requireThisRelease(tess: Tess, event: string): Promise<void> {
  await tess.read(event, "holder_padding").catch((error: Error) => {
    if (!error.message.includes("holder_padding")) throw error;
    throw new Error(
      "the event's cell is of an earlier release of Gatehouse, so run `gatehouse deploy` first",
    );
  });
}

/** It has every order that was there when it began, each as it was at some time since. */
export async function readOrders(tess: Tess, event: string): Promise<PlacedOrder[]> {
  const orders: [Key, Json<Order>][] = [];
  for await (const entry of tess.entries<Key, Order>(event, "orders")) orders.push(entry);
  const byOrder = async (map: string): Promise<Map<string, string>> => {
    const ids = new Map<string, string>();
    for await (const [key, id] of tess.entries<Key, string>(event, map)) ids.set(key.join("/"), id);
    return ids;
  };
  // An id is stored with its order and never removed, so these later reads have every order's.
  const [referenceIds, chargeIds, { currency }] = await Promise.all([
    byOrder("reference_ids"),
    byOrder("charge_ids"),
    tess.read<{ currency: string }>(event, "terms"),
  ]);
  return orders.map(([key, order]) => {
    const referenceId = referenceIds.get(key.join("/")) ?? null;
    const charge = {
      id: referenceId ?? chargeIds.get(key.join("/")) ?? null,
      reference: referenceOf(event, key, referenceId),
      amount: order.price * order.tickets.length,
      currency,
    };
    return { ...order, name: `${event}/${key.join("/")}`, key, charge };
  });
}
