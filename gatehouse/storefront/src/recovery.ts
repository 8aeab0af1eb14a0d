// Taking an account to another browser, and opening one that was brought here.

import { publicKeyOf, toHex, type Store } from "@tessellate/client";
import { switchKey, type VisitorKeys } from "./key.ts";
import { keyOfCode, recoveryCode } from "./recovery-code.ts";
import { enrol, Refusal } from "./server.ts";

/** The recovery code of the account in use, and the other accounts that this browser can open. */
export class Recovery {
  /** Set while the buyer has asked to see it. */
  code?: string;
  /** Why the last try to open another account failed. */
  error?: string;
  /** Each has its buyer's number once the shop has told it. */
  others: { secretKey: Uint8Array; user?: number }[];
  /** Names an item that is `shown` once the code has been, and `saved` once the buyer has it. */
  readonly #stageName: string;

  constructor(
    private readonly store: Required<Store>,
    private readonly networkId: string,
    private readonly keys: VisitorKeys,
    private readonly changed: () => void,
  ) {
    this.#stageName = this.#nameOf("code", keys.secretKey);
    const isUsed = (key: Uint8Array): boolean => store.getItem(this.#nameOf("use", key)) !== "never";
    this.others = keys.otherKeys.filter(isUsed).map((secretKey) => ({ secretKey }));
    for (const other of this.others)
      void enrol(other.secretKey, "")
        .then(
          ({ user }) => (other.user = user),
          (error) => error instanceof Refusal && (this.others = this.others.filter((it) => it !== other)),
        )
        .then(changed);
  }

  /** Enrols the key in use. One that was made for this visit and is refused has no account, so later visits do not offer it. */
  async enrol(): ReturnType<typeof enrol> {
    const { secretKey, isNewKey } = this.keys;
    const name = this.#nameOf("use", secretKey);
    try {
      const account = await enrol(secretKey);
      this.store.setItem(name, "enrolled");
      return account;
    } catch (error) {
      if (error instanceof Refusal && isNewKey && !this.store.getItem(name))
        this.store.setItem(name, "never");
      throw error;
    }
  }

  get isSaved(): boolean {
    return this.store.getItem(this.#stageName) === "saved";
  }

  /** Whether another browser may have this key. */
  get isShared(): boolean {
    return this.store.getItem(this.#stageName) !== null;
  }

  /** Whether the buyer has been handed anything that opens the account once this browser has lost its key. */
  get hasWayBack(): boolean {
    return this.isShared || this.store.getItem(this.#nameOf("passkey", this.keys.secretKey)) !== null;
  }

  show(): void {
    this.code = this.takeCode();
    this.changed();
  }

  /** For a code that is about to leave the page. */
  takeCode(): string {
    if (!this.isShared) this.store.setItem(this.#stageName, "shown");
    return recoveryCode(this.networkId, this.keys.secretKey);
  }

  confirmSaved(): void {
    this.store.setItem(this.#stageName, "saved");
    this.code = undefined;
    this.changed();
  }

  restore(typed: string): Promise<void> {
    return this.#showingErrors(async () => {
      const secretKey = keyOfCode(this.networkId, typed);
      this.store.setItem(this.#nameOf("code", secretKey), "saved");
      await this.open(secretKey);
    });
  }

  open(secretKey: Uint8Array): Promise<void> {
    return this.#showingErrors(() => this.switchTo(secretKey));
  }

  /** Saves a passkey's new key among the others. Nothing may give an account to a key that is not saved. */
  keep(secretKey: Uint8Array): Promise<void> {
    this.store.setItem(this.#nameOf("passkey", secretKey), "signed in");
    const otherKeys = [secretKey, ...this.keys.otherKeys];
    return switchKey(this.store, this.networkId, { ...this.keys, otherKeys }, this.keys.secretKey);
  }

  /** The shop is asked first, so that the buyer stays in an account that works if it refuses. */
  async switchTo(secretKey: Uint8Array): Promise<void> {
    await enrol(secretKey);
    await switchKey(this.store, this.networkId, this.keys, secretKey);
    location.reload();
  }

  async #showingErrors(work: () => Promise<void>): Promise<void> {
    this.error = undefined;
    await work().catch((error: Error) => (this.error = error.message));
    this.changed();
  }

  #nameOf(item: "code" | "use" | "passkey", secretKey: Uint8Array): string {
    return `gatehouse.${this.networkId}.${item}.${toHex(publicKeyOf(secretKey))}`;
  }
}
