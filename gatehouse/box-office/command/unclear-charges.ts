// Settles charges from the provider's ledger. A provider may turn away the repeat of one that it has taken or declined, as when the card has been erased since.

import { setTimeout as sleep } from "node:timers/promises";
import type { Bridge } from "./bridge.ts";
import { lostKeys, type Field } from "./keyring.ts";
import { Ledger, type Due } from "./ledger.ts";
import { referenceOf } from "./orders.ts";
import type { Provider } from "./provider.ts";
import type { Tess } from "./tess.ts";

const LOOK_EVERY_MS = 5_000;
/** An erased buyer's charge is abandoned once the ledger has lacked it at this many looks. From then on, only one look in this many is for it. */
const LOOKS_MAX = 6;

interface Charge extends Omit<Due, "id"> {
  card: Field;
}

export class UnclearCharges {
  /** By id, how often the ledger has lacked each charge since its card was erased. */
  readonly #misses = new Map<string, number>();

  constructor(
    private readonly tess: Tess,
    private readonly id: string,
    private readonly bridge: Bridge,
    private readonly provider: Provider,
  ) {}

  async settleForEver(): Promise<never> {
    for (let look = 0; ; look++, await sleep(LOOK_EVERY_MS)) {
      try {
        await this.#settleOpen();
        if (look % LOOKS_MAX === 0) await this.#refundLatePayments();
      } catch (error) {
        console.error(`cannot look for charges to settle: ${(error as Error).message}`);
      }
    }
  }

  async #settleOpen(): Promise<void> {
    const { value: unclear } = await this.bridge.read<[string, string][]>("unclear_charges");
    if (!unclear?.length) return this.#misses.clear();
    const ledger = new Ledger(await this.provider.ledger(this.id));
    for (const [id] of unclear) {
      const { value: charge } = await this.bridge.read<Charge>("charges", id);
      if (!charge) continue;
      // `gatehouse report` lists one that is perhaps paid, for the organiser to settle.
      const isPaid = ledger.hasCharge({ ...charge, id });
      if (isPaid === "yes") await this.bridge.call("charged", { id, status: 200 });
      else if (isPaid === "no" && this.#isErased(charge.card)) {
        const misses = (this.#misses.get(id) ?? 0) + 1;
        this.#misses.set(id, misses);
        if (misses >= LOOKS_MAX) await this.bridge.call("abandon", { id });
      }
    }
  }

  #isErased(card: Field): boolean {
    return !!card.sealed && !card.error && !lostKeys(this.tess, [card]).length;
  }

  async #refundLatePayments(): Promise<void> {
    const { value: abandoned } = await this.bridge.read<[[number, number], boolean][]>("abandoned");
    const unpaid = abandoned?.filter(([, isPaid]) => !isPaid);
    if (!unpaid?.length) return;
    const ledger = new Ledger(await this.provider.ledger(this.id));
    const { currency } = (await this.bridge.read<{ currency: string }>("terms")).value!;
    for (const [[buyer, number]] of unpaid) {
      const key: [number, number] = [buyer, number];
      const { value: id } = await this.bridge.read<string>("abandoned_ids", key);
      const { price, tickets } = (
        await this.bridge.read<{ price: number; tickets: unknown[] }>("orders", key)
      ).value!;
      const reference = referenceOf(
        this.id,
        key,
        (await this.bridge.read<string>("reference_ids", key)).value,
      );
      if (ledger.hasCharge({ id, reference, amount: price * tickets.length, currency }) === "yes")
        await this.bridge.call("paid_late", { buyer, number });
    }
  }
}
