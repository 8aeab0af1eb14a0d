// The provider of payments, as `gatehouse/box-office/README.md` describes it. The bridge posts its charges.

import { Agent, request } from "undici";
import { z } from "zod";
import { requestText } from "./http-client.ts";

const SECRET = "GATEHOUSE_PROVIDER_SECRET";
const ANSWER_MS_MAX = 30_000;
/** The provider's name may move to another address. */
const CONNECTION_MS_MAX = 30_000;

const setup = z.object({
  reference: z.string(),
  fingerprint: z.string().min(1),
  token: z.string().min(1).max(1024),
  /** What the buyer knows the card by. */
  label: z.string().nullish(),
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

export function providerAuthorization(): string {
  if (!process.env[SECRET])
    throw new Error(`set ${SECRET} to the secret that your provider of payments expects`);
  return `Bearer ${process.env[SECRET]}`;
}

export class Provider {
  readonly authorization: string = providerAuthorization();
  readonly #dispatcher = new Agent({
    headersTimeout: ANSWER_MS_MAX,
    bodyTimeout: ANSWER_MS_MAX,
    clientTtl: CONNECTION_MS_MAX,
  });

  constructor(readonly url: string) {}

  async setup(id: string): Promise<Setup | undefined> {
    return this.#get(`setups/${id}`, setup.optional());
  }

  async ledger(event: string): Promise<Payment[]> {
    return this.#get(`ledger/${event}`, z.array(payment));
  }

  async refund(key: string, post: object): Promise<{ status: number; retryAfter?: string | string[] }> {
    const { statusCode, headers, body } = await request(`${this.url}/refunds`, {
      method: "POST",
      headers: {
        authorization: this.authorization,
        "content-type": "application/json",
        "idempotency-key": key,
      },
      body: JSON.stringify(post),
      dispatcher: this.#dispatcher,
    }).catch((error: Error) => Promise.reject(this.#failure(error)));
    // The status is the provider's word, whatever befalls the body.
    body.dump().catch(() => {});
    return { status: statusCode, retryAfter: headers["retry-after"] };
  }

  #failure({ message, code }: NodeJS.ErrnoException): Error {
    return new Error(`the provider at ${this.url} failed: ${message || code}`);
  }

  async #get<T>(path: string, schema: z.ZodType<T>): Promise<T> {
    try {
      const headers = {
        authorization: this.authorization,
        "accept-encoding": "identity",
        "cache-control": "no-cache, no-store",
      };
      const { origin, pathname, search } = new URL(`${this.url}/${path}`);
      const options = { origin, path: pathname + search, method: "GET", headers };
      const { status: statusCode, text } = await requestText(this.#dispatcher, options);
      const parsed =
        [200, 404].includes(statusCode) &&
        schema.safeParse(statusCode === 200 ? JSON.parse(text) : undefined);
      if (parsed && parsed.success) return parsed.data;
      throw new Error(
        parsed && statusCode === 200 ? z.prettifyError(parsed.error) : `it answered ${statusCode}`,
      );
    } catch (error) {
      throw this.#failure(error as Error);
    }
  }
}
