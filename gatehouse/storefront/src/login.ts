// Passkeys, which open an account on another device and sign the last one out, and the buyer's e-mail address.

import {
  addingPasskey,
  approve,
  createPasskey,
  decode,
  encode,
  newSecretKey,
  publicKeyOf,
} from "@tessellate/client";
import type { Action, Approval, Outcome, Passkey, Tenancy } from "@tessellate/client";
import { seal } from "@tessellate/client/sealed";
import { Wallet } from "./cells/wallet.ts";
import type { Recovery } from "./recovery.ts";
import { ask, sealingKeyOf } from "./server.ts";
import type { Shop } from "./shop.ts";

/** By the names of the errors that browsers give. */
const EXCUSES: Record<string, string> = {
  NotAllowedError: "No passkey was used, so nothing changed.",
  InvalidStateError: "That device has a passkey for this account already.",
  SecurityError: "Passkeys do not work at this address. Open the shop by its name.",
};

type Change = (
  shop: Shop,
  passkeys: Passkey[],
) => Promise<Outcome<null, Wallet["calls"]["add_passkey"]["refusal"]>>;

export class Login {
  /** Read only once the buyer asks, so that a sale makes no more reads for it. */
  details?: { passkeys: Passkey[]; hasContact: boolean };
  /** How the last thing that the buyer asked for is going. */
  status?: { state: "waiting" | "done" | "refused"; text: string };

  constructor(
    private readonly tenancy: Tenancy,
    private readonly recovery: Recovery,
    private readonly changed: () => void,
  ) {}

  /** The session has a new key, so the account that this browser had is still there, under its own. */
  signIn(): Promise<void> {
    return this.#doing("Signing in…", "Signed in.", async () => {
      const secretKey = newSecretKey();
      const session = publicKeyOf(secretKey);
      const { approval, account = new Uint8Array() } = await this.#approve({ SignIn: session });
      const user = decode("u32", account);
      const [type] = Wallet.flatMap((it) => (it.kind === "call" && it.name === "sign_in" ? [it.args] : []));
      await this.recovery.keep(secretKey);
      const opened = await ask<{ user: number }>("sign-in", encode(type, { user, session, approval }));
      if (opened.user !== user) throw new Error("the shop opened another account");
      await this.recovery.switchTo(secretKey);
    });
  }

  show(shop: Shop): Promise<void> {
    return this.#doing("Reading your account…", "", () => this.#read(shop));
  }

  addPasskey(shop: Shop): Promise<void> {
    const add: Change = async ({ user, wallet }, existing) => {
      const label = `Gatehouse buyer ${user}`;
      const passkey = await createPasskey(this.tenancy, { account: encode("u32", user), label, existing });
      const approval = existing.length ? (await this.#approve({ Add: passkey }, existing)).approval : null;
      return wallet.call("add_passkey", { user, passkey, approval });
    };
    return this.#doing("Adding a passkey…", "Added a passkey.", () =>
      addingPasskey(() => this.#change(shop, add)),
    );
  }

  removePasskey(shop: Shop, { id }: Passkey): Promise<void> {
    const remove: Change = async ({ user, wallet }, existing) => {
      const { approval } = await this.#approve({ Remove: id }, existing);
      return wallet.call("remove_passkey", { user, id, approval });
    };
    return this.#doing("Removing a passkey…", "Removed the passkey.", () => this.#change(shop, remove));
  }

  setContact(shop: Shop, typed: string): Promise<void> {
    const save: Change = async ({ user, wallet }) =>
      wallet.call("set_contact", { user, address: await seal(await sealingKeyOf(user), "string", typed) });
    return this.#doing("Saving your address…", "Saved your address.", () => this.#change(shop, save));
  }

  async #approve(action: Action, allowed?: Passkey[]): Promise<{ approval: Approval; account?: Uint8Array }> {
    return approve(this.tenancy, action, { trustedTimeMs: await ask<number>("time_ms"), allowed });
  }

  async #read({ user, wallet }: Shop): Promise<Passkey[]> {
    const { values } = await wallet.read([wallet.entry("passkeys", user), wallet.entry("contacts", user)]);
    this.details = { passkeys: values[0]?.keys ?? [], hasContact: values[1] !== undefined };
    return this.details.passkeys;
  }

  async #change(shop: Shop, call: Change): Promise<void> {
    await shop.finishPasskeyCalls();
    if (this.recovery.isShared) shop.wallet.client.rereadNonces();
    const outcome = await call(shop, await this.#read(shop));
    if (outcome.kind === "failed") throw new Error(`the wallet failed (${outcome.failure})`);
    if (outcome.kind === "refused") {
      const { refusal } = outcome;
      throw new Error(`the wallet refused (${typeof refusal === "string" ? refusal : refusal.Denied})`);
    }
    await this.#read(shop);
  }

  async #doing(doing: string, done: string, work: () => Promise<unknown>): Promise<void> {
    this.status = { state: "waiting", text: doing };
    this.changed();
    this.status = await work().then(
      () => ({ state: "done", text: done }) as const,
      ({ name, message }: Error) =>
        ({ state: "refused", text: EXCUSES[name] ?? `That did not finish: ${message}.` }) as const,
    );
    this.changed();
  }
}
