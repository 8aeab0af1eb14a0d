import { fromHex, newSecretKey, toHex, type Store } from "@tessellate/client";

const LOCKED_AFTER_MS = 500;

/**
 * The visitor's key, which is on disk when this resolves. It cannot be replaced, so it is chosen in one transaction, and
 * tabs that open together get the same one. Earlier pages kept it only in `localStorage`, which now has a second copy.
 */
export async function visitorKey(
  store: Required<Store>,
  networkId: string,
): Promise<{ secretKey: Uint8Array; isNewKey: boolean }> {
  const [name, made] = [`gatehouse.${networkId}.key`, toHex(newSecretKey())];
  // This item is written only once the transaction is on disk, so a page that finds it need not wait for a paused tab's lock.
  const chosenName = `${name}.chosen`;
  const chosen = store.getItem(chosenName);
  // It is saved again all the same, in case the durable copy has been lost.
  const saving = store.save(
    name,
    (saved) => saved ?? store.getItem(chosenName) ?? store.getItem(name) ?? made,
  );
  // A crash can bring an older note back, so the database's answer counts, unless it is late. Then it counts from the next visit.
  const saved = saving.then((key) => (store.setItem(chosenName, key), key));
  const late = new Promise<void>((resolve) => setTimeout(resolve, LOCKED_AFTER_MS));
  const key = await (chosen === null
    ? saved
    : Promise.race([saved.catch(() => chosen), late.then(() => chosen)]));
  if (store.getItem(name) === null) store.setItem(name, key);
  // Unless it grants this, a browser that is short of space may delete a site's data.
  navigator.storage?.persist().catch(() => {});
  return { secretKey: fromHex(key), isNewKey: key === made };
}
