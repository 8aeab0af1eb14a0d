// A device's keys to one event. None is ever dropped, since it may be the only one to an account.

import { fromHex, newSecretKey, publicKeyOf, toHex, type Store } from "@tessellate/client";
import type { Welcome } from "../shared/session.ts";

/** By public key: the account that the key was made to sign in to, or that a stranger has forced an account on it. */
type Notes = Record<string, number | "abandoned" | undefined>;

export class Keys {
  private constructor(
    private readonly store: Required<Store>,
    private readonly item: string,
    /** The key in use, and then the others that were saved when the page opened, newest first. */
    readonly all: Uint8Array[],
    /** The account that the key in use was made to sign in to. */
    readonly signedInTo: number | null,
    /** The pages of version 13 wrote no notes, and made a later key only to sign in with it. */
    private readonly isUnnotedSignIn: boolean,
  ) {}

  /** `names` are those of the items that the browser has. */
  static async open(store: Required<Store>, names: string[], welcome: Welcome, role: string): Promise<Keys> {
    const [item, presentItem] = [welcome.origin_network, welcome.network.id].map(
      (network) => `gatehouse.${network}.${welcome.cell}.${role}`,
    );
    // After a move, the pages of version 13 made more keys, under the new network's id. Those join the others, as the newest.
    const keysIn = async (name: string): Promise<string[]> =>
      listed(await store.save(name, (saved) => saved ?? ""));
    const later = item === presentItem ? [] : await keysIn(presentItem);
    // So do those of the networks in between, which no record lists if version 13 made the moves. An item with notes is another event's.
    const isOfNetworkBetween = (name: string): boolean =>
      /^gatehouse\.\w+\.(.*)$/.exec(name)?.[1] === `${welcome.cell}.${role}` &&
      ![item, presentItem].includes(name) &&
      !names.includes(`${name}.notes`);
    const between = (await Promise.all(names.filter(isOfNetworkBetween).map(keysIn))).flat();
    const notes: Notes = JSON.parse(await store.save(`${item}.notes`, (saved) => saved ?? "{}"));
    const noteOn = (key: string): Notes[string] => notes[toHex(publicKeyOf(fromHex(key)))];
    const isUsable = (key: string): boolean => noteOn(key) !== "abandoned";
    const saved = await store.save(item, (saved) => {
      const keys = [
        ...new Set([...later.filter((key) => !listed(saved).includes(key)), ...listed(saved), ...between]),
      ];
      return (keys.some(isUsable) ? keys : [toHex(newSecretKey()), ...keys]).join(" ");
    });
    const usable = listed(saved).filter(isUsable);
    const note = noteOn(usable[0]);
    return new Keys(
      store,
      item,
      usable.map(fromHex),
      typeof note === "number" ? note : null,
      note === undefined && usable.slice(1).some((key) => noteOn(key) === undefined),
    );
  }

  /** Saves a key without using it yet. Nothing may give an account to a key that is not saved. */
  async keep(secretKey: Uint8Array, buyer: number): Promise<void> {
    await this.#note(secretKey, buyer);
    await this.#putFirst(this.all[0], secretKey);
  }

  /** Opens the page again with that key. */
  async switchTo(secretKey: Uint8Array): Promise<void> {
    await this.#putFirst(secretKey);
    location.reload();
  }

  /** Whether this device asked for the sign-in that has given the present key that account. */
  hasAskedFor(buyer: number): boolean {
    return this.signedInTo === buyer || this.isUnnotedSignIn;
  }

  /** Notes an account that the device asked for. After any other, it opens the page again, and never uses the present key again. */
  async noteSignIn(buyer: number): Promise<void> {
    await this.#note(this.all[0], this.hasAskedFor(buyer) ? buyer : "abandoned");
    if (!this.hasAskedFor(buyer)) location.reload();
  }

  async #putFirst(...keys: Uint8Array[]): Promise<void> {
    await this.store.save(this.item, (saved) =>
      [...new Set([...keys.map(toHex), ...listed(saved)])].join(" "),
    );
  }

  async #note(secretKey: Uint8Array, note: Notes[string]): Promise<void> {
    await this.store.save(`${this.item}.notes`, (saved) =>
      JSON.stringify({ ...JSON.parse(saved ?? "{}"), [toHex(publicKeyOf(secretKey))]: note }),
    );
  }
}

function listed(saved: string | null): string[] {
  return saved?.split(" ").filter(Boolean) ?? [];
}
