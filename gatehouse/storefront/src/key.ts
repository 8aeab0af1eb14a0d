// The keys that this browser holds. They are one item, in hex with spaces between, and the first is in use.

import { fromHex, newSecretKey, toHex, type Store } from "@tessellate/client";

const LOCKED_AFTER_MS = 500;

export interface VisitorKeys {
  secretKey: Uint8Array;
  isNewKey: boolean;
  /** Those that were in use before a recovery code was entered. */
  otherKeys: Uint8Array[];
}

/**
 * The names of the item, and of its copy in `localStorage`. That copy is written only once the transaction is on disk, so a
 * page that finds it need not wait for a paused tab's lock.
 */
function itemNames(networkId: string): [string, string] {
  return [`gatehouse.${networkId}.key`, `gatehouse.${networkId}.key.chosen`];
}

/**
 * The visitor's keys, which are on disk when this resolves. The first is chosen in one transaction, so tabs that open together
 * get the same one. Earlier pages kept it only in `localStorage`.
 */
export async function visitorKeys(store: Required<Store>, networkId: string): Promise<VisitorKeys> {
  const [[name, chosenName], made] = [itemNames(networkId), toHex(newSecretKey())];
  const chosen = store.getItem(chosenName);
  // It is saved again all the same, in case the durable copy has been lost.
  const saving = store.save(
    name,
    (saved) => saved ?? store.getItem(chosenName) ?? store.getItem(name) ?? made,
  );
  // A crash can bring an older note back, so the database's answer counts, unless it is late. Then it counts from the next visit.
  const saved = saving.then((keys) => (store.setItem(chosenName, keys), keys));
  const late = new Promise<void>((resolve) => setTimeout(resolve, LOCKED_AFTER_MS));
  const keys = await (chosen === null
    ? saved
    : Promise.race([saved.catch(() => chosen), late.then(() => chosen)]));
  if (store.getItem(name) === null) store.setItem(name, keys);
  // Unless it grants this, a browser may delete a site's data, as Safari does after a week. Only the recovery code outlasts that.
  navigator.storage?.persist().catch(() => {});
  const [secretKey, ...otherKeys] = keys.split(" ").map(fromHex);
  return { secretKey, isNewKey: keys === made, otherKeys };
}

/** Makes `next` the key in use from the next visit on. No key is ever dropped, since a gift can reach even an empty account. */
export async function switchKey(
  store: Required<Store>,
  networkId: string,
  held: VisitorKeys,
  next: Uint8Array,
): Promise<void> {
  const [name, chosenName] = itemNames(networkId);
  const known = [next, held.secretKey, ...held.otherKeys].map(toHex);
  const keys = await store.save(name, (saved) =>
    [...new Set([...known, ...(saved?.split(" ") ?? [])])].join(" "),
  );
  store.setItem(chosenName, keys);
}
