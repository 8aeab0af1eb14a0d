// What only the organiser's server can do for a device: vouch for its card, and carry its sign-in.
// It stores nothing, and each request may be repeated.

import { createPublicKey, verify, type KeyObject } from "node:crypto";
import { promisify } from "node:util";
import { encode } from "@tessellate/client";
import { z } from "zod";
import { cardStatement, detailsStatement } from "../shared/card-reference.ts";
import { Batches } from "./batches.ts";
import { Refused, type Bridge } from "./bridge.ts";
import type { Fingerprints } from "./fingerprints.ts";
import { forgottenMs, partsOf, personOf } from "./forget.ts";
import type { Field } from "./keyring.ts";
import type { Provider } from "./provider.ts";
import type { Deployed, Tess } from "./tess.ts";

const FORGOTTEN = "The organiser has just erased your details, so this card was not taken.";

/** The most that each takes of a call's arguments, apart from the text that is sealed. */
const [ENROLMENT_BYTES, DETAILS_BYTES] = [53, 408];

const key = z.string().regex(/^[0-9a-f]{64}$/);
const bytes = z.string().regex(/^(?:[0-9a-f]{2})*$/);
const enrolment = z.object({
  key,
  setup: z.string().regex(/^[\w-]{1,255}$/),
  signed_in_to: z.uint32().nullable().default(null),
  given_ms: z.int().nonnegative().default(0),
  signature: z.string().default(""),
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

const verifyOnAnotherThread = promisify(verify);

function publicKeyOf(hex: string): KeyObject {
  const x = Buffer.from(hex, "hex").toString("base64url");
  return createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } });
}

async function isSigned(statement: string, signature: string, key: KeyObject): Promise<boolean> {
  return (
    /^[0-9a-f]{128}$/.test(signature) &&
    verifyOnAnotherThread(null, encode("string", statement), key, Buffer.from(signature, "hex"))
  );
}

export class Office {
  readonly #enrolments: Batches<{ buyer: number; is_new: boolean }>;
  readonly #details: Batches<boolean>;

  constructor(
    private readonly tess: Tess,
    private readonly event: Deployed,
    private readonly fingerprints: Fingerprints,
    private readonly bridge: Bridge,
    private readonly provider: Provider,
  ) {
    this.#enrolments = new Batches(bridge, "enrol");
    this.#details = new Batches(bridge, "set_details");
  }

  async enrol(body: unknown): Promise<object> {
    const { key, setup, contact, signed_in_to, given_ms, signature } = enrolment.parse(body);
    const [{ cell, terms }, arrivedMs] = [this.event, Date.now()];
    const [card, device] = [await this.provider.setup(setup), publicKeyOf(key)];
    if (!card || !(await isSigned(cardStatement(cell), card.reference, device)))
      throw new Refused("No card has been verified for this device.");
    // The card's reference is enough to open an account. Any change of one needs the device's word for these very details.
    const isDevices = await isSigned(
      detailsStatement(cell, setup, contact, signed_in_to, given_ms),
      signature,
      device,
    );
    if (!isDevices && (signed_in_to !== null || (await this.bridge.read("holders", key)).value !== null))
      throw new Refused("Only the device that has this account can change its card or its address.");
    const fingerprint = this.fingerprints.of(card.fingerprint);
    const { buyer, person } = await this.#account({ holder: key, fingerprint, signed_in_to });
    // A device whose clock has jumped ahead must not bar its own later changes.
    const givenMs = isDevices ? Math.min(given_ms, arrivedMs) : 0;
    const isForgotten = (): boolean => givenMs <= forgottenMs(this.tess, terms.id, buyer);
    if (isForgotten()) throw new Refused(FORGOTTEN);
    const details = { card: { person, value: card.token }, contact: { person, value: contact } };
    const detailsBytes = DETAILS_BYTES + Buffer.byteLength(card.token + contact.name + contact.email);
    const { value: isNewest, height } = await this.#details
      .call({ holder: key, buyer, given_ms: givenMs, fingerprint, ...details }, detailsBytes)
      .finally(async () => {
        if (!isForgotten()) return;
        // The bridge may have sealed them after `forget`, under a new key.
        await this.tess.run("sealing", "destroy", "--confirm", "--", person);
        throw new Refused(FORGOTTEN);
      });
    if (!isNewest) throw new Refused("You have given a card again since, and that one is in use.");
    return { buyer, height, given_ms: givenMs, label: card.label };
  }

  /** Opens the holder's account if need be. A buyer keeps one person for as long as its key lasts, whichever device has the account. */
  async #account(args: {
    holder: string;
    fingerprint: string;
    signed_in_to: number | null;
  }): Promise<{ buyer: number; person: string }> {
    const { buyer, is_new } = (await this.#enrolments.call(args, ENROLMENT_BYTES)).value;
    // There are thousands of first joins a second, so those make no read.
    const earlier = is_new ? undefined : (await this.bridge.read<Field>("contacts", buyer)).value?.person;
    const isOwn = earlier !== undefined && partsOf(this.event, earlier)?.buyer === buyer;
    return { buyer, person: isOwn ? earlier : personOf(this.event, buyer, args.holder) };
  }

  /** A new key has no pass, so it cannot carry its own approval. This server cannot change whom that signs in. */
  async signIn(body: unknown): Promise<object> {
    const args = signIn.parse(body);
    await this.bridge.call("sign_in", args).catch(async (error: Error) => {
      // An approval works once, so a request that is repeated finds it spent.
      if (
        !(error instanceof Refused) ||
        (await this.bridge.read("holders", args.session)).value !== args.buyer
      )
        throw error;
    });
    return {};
  }
}
