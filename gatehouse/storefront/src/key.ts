import { fromHex, newSecretKey, toHex, type Store } from "@tessellate/client";

/**
 * The visitor's key, which is on disk when this resolves. It cannot be replaced, so it is chosen in one transaction, and
 * tabs that open together get the same one. Earlier pages kept it only in `localStorage`, which now has a second copy.
 */
export async function visitorKey(
  store: Required<Store>,
  networkId: string,
): Promise<{ secretKey: Uint8Array; isNewKey: boolean }> {
  const [name, made] = [`gatehouse.${networkId}.key`, toHex(newSecretKey())];
  const key = await store.save(name, (saved) => saved ?? store.getItem(name) ?? made);
  if (store.getItem(name) === null) store.setItem(name, key);
  // Unless it grants this, a browser that is short of space may delete a site's data.
  navigator.storage?.persist().catch(() => {});
  return { secretKey: fromHex(key), isNewKey: key === made };
}
