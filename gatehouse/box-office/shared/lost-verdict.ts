// A verdict is kept for only 90 s. A device that was away for longer asks the cell whether it shows what the call asked for.

import { toHex, type Call } from "@tessellate/client";
import type { Session } from "./session.ts";

/** If it does not, the call may still wait in the cell's inbox. */
export async function isDone({ cell, key }: Session, { method, args, argsType }: Call): Promise<boolean> {
  const [buyer] = (await cell.read([cell.entry("holders", key)])).values;
  if (buyer === undefined) return false;
  const [placed, passkeys] = (
    await cell.read([
      cell.map("orders", { from: [buyer, 0], to: [buyer + 1, 0] }),
      cell.entry("passkeys", buyer),
    ])
  ).values;
  const orders = new Map(placed.map(([[, number], order]) => [number, order]));
  const hasPasskey = (id: Uint8Array): boolean => !!passkeys?.keys.some((it) => toHex(it.id) === toHex(id));
  const hasCodes = (number: number, hashes: Uint8Array[]): boolean =>
    orders
      .get(number)
      ?.tickets.map((it) => toHex(it.code_hash))
      .join() === hashes.map(toHex).join();

  switch (method) {
    case "order": {
      const { number, section_id, price, tickets } = cell.decodeArgs(method, args, argsType);
      const order = orders.get(number);
      return (
        order?.section === section_id &&
        order.price === price &&
        hasCodes(
          number,
          tickets.map(([, hash]) => hash),
        ) &&
        tickets.every(([seat], index) => order.tickets[index].seat === seat)
      );
    }
    case "recode": {
      const { number, code_hashes } = cell.decodeArgs(method, args, argsType);
      return hasCodes(number, code_hashes);
    }
    case "refund": {
      const { number, ticket } = cell.decodeArgs(method, args, argsType);
      return !!orders.get(number)?.tickets[ticket]?.refund;
    }
    case "add_passkey":
      return hasPasskey(cell.decodeArgs(method, args, argsType).passkey.id);
    case "remove_passkey":
      return !hasPasskey(cell.decodeArgs(method, args, argsType).id);
    default:
      return false;
  }
}
