// `gatehouse settle`: the organiser's verdict on a payment that the ledger leaves in doubt.

import { explain, type Refusal } from "../shared/event.ts";
import { Ledger } from "./ledger.ts";
import { readDoubts, readOpenPayments } from "./open-payments.ts";
import { readOrders } from "./orders.ts";
import type { Provider } from "./provider.ts";
import type { Tess } from "./tess.ts";

/** It takes no other payment, since the bridge may be posting that one. */
export async function settle(
  tess: Tess,
  event: string,
  provider: Provider,
  names: string[],
  isPaid: boolean,
): Promise<void> {
  const open = await readOpenPayments(tess, event);
  const ledger = new Ledger(await provider.ledger(event));
  const doubts = await readDoubts(tess, event, open, ledger, await readOrders(tess, event));
  const chosen = names.map((name) => {
    const doubt = doubts.find((it) => it.name === name.trim());
    if (!doubt) throw new Error(`nothing changed, since \`gatehouse report\` has no doubt about \`${name}\``);
    return doubt;
  });
  for (const { method, id } of chosen) {
    const outcome = await tess.call<Refusal>(event, method, id, isPaid ? 200 : 402);
    if (outcome.verdict === "refused") throw new Error(explain(outcome.value));
  }
}
