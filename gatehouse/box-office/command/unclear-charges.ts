// Settles charges from the provider's ledger. A provider may turn away the repeat of one that it has taken, as when the card has been erased since.

import { setTimeout as sleep } from "node:timers/promises";
import type { Bridge } from "./bridge.ts";
import type { Provider } from "./provider.ts";

const LOOK_EVERY_MS = 5_000;

export async function settleUnclearCharges(id: string, bridge: Bridge, provider: Provider): Promise<never> {
  for (; ; await sleep(LOOK_EVERY_MS)) {
    try {
      const { value: unclear } = await bridge.read<[string, string][]>("unclear_charges");
      if (!unclear?.length) continue;
      const paid = new Set(
        (await provider.ledger(id)).flatMap((it) => (it.kind === "charge" ? it.reference : [])),
      );
      for (const [charge, reference] of unclear)
        if (paid.has(reference)) await bridge.call("charged", { id: charge, status: 200 });
    } catch (error) {
      console.error(`cannot look for charges to settle: ${(error as Error).message}`);
    }
  }
}
