// What only the organiser's server can do for a device: vouch for its card, carry its sign-in, and give it a pass.
// It keeps no state, and each request may be repeated.

import { createHash } from "node:crypto";
import { fromHex, toHex, type IssuePass } from "@tessellate/client";
import { z } from "zod";
import { isCardReference } from "../shared/card-reference.ts";
import { Refused, type Bridge } from "./bridge.ts";
import type { Provider } from "./provider.ts";

/** The cell limits an account's sign-ins within the same span, which bounds the passes that one card can have. */
const BUYER_PASS_MS = 3_600_000;
/** Gates go on for at least half of this while the server is away. */
const GATE_PASS_MS = 24 * 3_600_000;
const BACKDATING_MS = 60_000;

const key = z.string().regex(/^[0-9a-f]{64}$/);
const bytes = z.string().regex(/^(?:[0-9a-f]{2})*$/);
const passRequest = z.object({ key });
const enrolment = z.object({
  key,
  setup: z.string().regex(/^[\w-]{1,255}$/),
  contact: z.object({
    name: z
      .string("Give a name of up to 100 characters, on one line.")
      .trim()
      .regex(/^[^\p{Cc}\p{Cs}]{1,100}$/u),
    email: z
      .string("Give an e-mail address.")
      .trim()
      .max(254)
      .regex(/^[^\s@\p{C}]+@[^\s@\p{C}]+$/u),
  }),
});
const signIn = z.object({
  buyer: z.uint32(),
  session: key,
  approval: z.object({
    by: bytes,
    expires_us: z.string().regex(/^\d{1,18}$/),
    authenticator_data: bytes,
    client_data: bytes,
    signature: bytes,
  }),
});

export class Office {
  constructor(
    private readonly event: { id: string; cell: string },
    private readonly issuePass: IssuePass,
    private readonly bridge: Bridge,
    private readonly provider: Provider,
  ) {}

  async enrol(body: unknown): Promise<object> {
    const [{ key, setup, contact }, { id, cell }] = [enrolment.parse(body), this.event];
    const card = await this.provider.setup(setup);
    if (!card || !(await isCardReference(card.reference, fromHex(key), cell)))
      throw new Refused("No card has been verified for this device.");
    const fingerprint = createHash("sha256").update(`${id}/${card.fingerprint}`).digest("hex").slice(0, 32);
    const person = (await this.#personOf(key)) ?? `${id}/${fingerprint}`;
    const args = {
      holder: key,
      fingerprint,
      card: { person, value: card.token },
      contact: { person, value: contact },
    };
    const { value, height } = await this.bridge.call<number>("enrol", args);
    return { buyer: value, height };
  }

  /** A new key has no pass, so it cannot carry its own approval. This server cannot change whom that signs in. */
  async signIn(body: unknown): Promise<object> {
    const args = signIn.parse(body);
    await this.bridge.call("sign_in", args).catch(async (error: Error) => {
      // An approval works once, so a request that is repeated finds it spent.
      if (!(error instanceof Refused) || (await this.bridge.read("holders", args.session)) !== args.buyer)
        throw error;
    });
    return {};
  }

  async pass(body: unknown): Promise<object> {
    const { key } = passRequest.parse(body);
    const isIn = async (map: string): Promise<boolean> => (await this.bridge.read(map, key)) !== null;
    const lifeMs = (await isIn("holders")) ? BUYER_PASS_MS : (await isIn("gates")) ? GATE_PASS_MS : 0;
    if (!lifeMs) throw new Refused("This device has no account, and is no gate.");
    const span = { fromMs: Date.now() - BACKDATING_MS, untilMs: Date.now() + lifeMs };
    return { pass: toHex(await this.issuePass(fromHex(key), span)), until_ms: span.untilMs };
  }

  /** A buyer keeps one sealing key through changes of card, so that destroying it erases all that the buyer ever gave. */
  async #personOf(key: string): Promise<string | undefined> {
    const buyer = await this.bridge.read<number>("holders", key);
    return buyer === null
      ? undefined
      : (await this.bridge.read<{ person?: string }>("contacts", buyer))?.person;
  }
}
