// Finds the event's payments in the provider's ledger.

import type { Payment } from "./provider.ts";

/** What a charge asks of the provider. */
export interface Due {
  /** Of the outbox's entry. The cell has kept none for a settled charge from before protocol version 15. */
  id: string | null;
  reference: string;
  amount: number | string;
  currency: string;
}

/** Whether a charge's reference is the buyer's and the order's number, as before protocol version 16. A restore gives those to another order. */
export function isNumbered(reference: string): boolean {
  return /\/\d+\/\d+$/.test(reference);
}

export function isOfAmount({ amount, currency }: Pick<Due, "amount" | "currency">, paid: Payment): boolean {
  return paid.amount === Number(amount) && paid.currency.toUpperCase() === currency;
}

export class Ledger {
  readonly numberedCharges: Payment[];
  readonly #byEntry = new Map<string, Payment>();
  readonly #byReference = new Map<string, Payment[]>();

  constructor(readonly payments: Payment[]) {
    this.numberedCharges = payments.filter((it) => it.kind === "charge" && isNumbered(it.reference));
    for (const it of payments) {
      if (it.entry) this.#byEntry.set(`${it.kind} ${it.entry}`, it);
      this.#byReference.set(`${it.kind} ${it.reference}`, [...this.withReference(it.kind, it.reference), it]);
    }
  }

  withEntry(kind: Payment["kind"], id: string | null): Payment | undefined {
    return this.#byEntry.get(`${kind} ${id ?? ""}`);
  }

  withReference(kind: Payment["kind"], reference: string): Payment[] {
    return this.#byReference.get(`${kind} ${reference}`) ?? [];
  }

  /** It is "perhaps" if only a numbered reference says so, since that payment may be of an order that a restore has lost. */
  hasCharge(due: Due): "yes" | "no" | "perhaps" {
    const own = this.withEntry("charge", due.id);
    if (own) return isOfAmount(due, own) ? "yes" : "perhaps";
    const alike = this.withReference("charge", due.reference).filter((it) => isOfAmount(due, it));
    if (!isNumbered(due.reference)) return alike.length ? "yes" : "no";
    return alike.some((it) => !it.entry || !due.id) ? "perhaps" : "no";
  }
}
