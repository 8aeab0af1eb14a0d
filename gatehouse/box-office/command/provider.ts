// The provider of payments, as `docs/gatehouse.md` describes it. The bridge posts its charges and refunds.

import { request } from "undici";
import { z } from "zod";

const SECRET = "GATEHOUSE_PROVIDER_SECRET";
const ANSWER_MS_MAX = 30_000;

const setup = z.object({
  reference: z.string(),
  fingerprint: z.string().min(1),
  token: z.string().min(1).max(1024),
});
const payment = z.object({
  kind: z.enum(["charge", "refund"]),
  reference: z.string(),
  amount: z.int(),
  currency: z.string(),
  /** Of the outbox's entry. */
  entry: z.string().nullish(),
});

/** A card that the provider has verified. */
export type Setup = z.infer<typeof setup>;
/** Money that has moved. */
export type Payment = z.infer<typeof payment>;

/** What a charge asks of the provider. */
export interface Due {
  reference: string;
  amount: number | string;
  currency: string;
}

/** A restore from a backup gives a reference to another order, so the entry's id decides wherever both sides have it. */
export function isPaymentOf(id: string | null, due: Due, paid: Payment): boolean {
  return (
    paid.kind === "charge" &&
    (id && paid.entry ? paid.entry === id : paid.reference === due.reference) &&
    paid.amount === Number(due.amount) &&
    paid.currency.toUpperCase() === due.currency
  );
}

export function providerAuthorization(): string {
  if (!process.env[SECRET])
    throw new Error(`set ${SECRET} to the secret that your provider of payments expects`);
  return `Bearer ${process.env[SECRET]}`;
}

export class Provider {
  readonly authorization: string = providerAuthorization();

  constructor(readonly url: string) {}

  async setup(id: string): Promise<Setup | undefined> {
    return this.#get(`setups/${id}`, setup.optional());
  }

  async ledger(event: string): Promise<Payment[]> {
    return this.#get(`ledger/${event}`, z.array(payment));
  }

  async #get<T>(path: string, schema: z.ZodType<T>): Promise<T> {
    try {
      const options = {
        headers: { authorization: this.authorization },
        headersTimeout: ANSWER_MS_MAX,
        bodyTimeout: ANSWER_MS_MAX,
      };
      const { statusCode, body } = await request(`${this.url}/${path}`, options);
      const text = await body.text();
      const parsed =
        [200, 404].includes(statusCode) &&
        schema.safeParse(statusCode === 200 ? JSON.parse(text) : undefined);
      if (parsed && parsed.success) return parsed.data;
      throw new Error(
        parsed && statusCode === 200 ? z.prettifyError(parsed.error) : `it answered ${statusCode}`,
      );
    } catch (error) {
      throw new Error(
        `the provider at ${this.url} failed: ${(error as Error).message || (error as NodeJS.ErrnoException).code}`,
      );
    }
  }
}
