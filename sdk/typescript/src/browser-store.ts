import { merged, PREFIX, type Store } from "./memory.ts";

const [DATABASE, ITEMS] = ["tessellate", "items"];

/**
 * A store for a page: `localStorage`, with a durable copy in IndexedDB. `localStorage` alone reaches the disk seconds after a
 * write, and tabs do not lock it, so a crash or another tab can undo one. What it has lost is put back here.
 */
export async function browserStore(): Promise<Required<Store>> {
  const opening = indexedDB.open(DATABASE);
  opening.onupgradeneeded = () => opening.result.createObjectStore(ITEMS);
  const database = await resultOf(opening);

  const [items, range] = [
    database.transaction(ITEMS).objectStore(ITEMS),
    IDBKeyRange.bound(PREFIX, `${PREFIX}~`),
  ];
  const [keys, copies] = await Promise.all([
    resultOf(items.getAllKeys(range)),
    resultOf(items.getAll(range)),
  ]);
  for (const [i, key] of (keys as string[]).entries())
    localStorage.setItem(key, merged(key, localStorage.getItem(key), copies[i]));

  return {
    getItem: (key) => localStorage.getItem(key),
    setItem: (key, value) => localStorage.setItem(key, value),
    save: (key, change, durability = "strict") =>
      new Promise((resolve, reject) => {
        const transaction = database.transaction(ITEMS, "readwrite", { durability });
        const items = transaction.objectStore(ITEMS);
        const old = items.get(key);
        let value: string;
        old.onsuccess = () => items.put((value = change(old.result ?? null)), key);
        transaction.oncomplete = () => resolve(value);
        transaction.onabort = () => reject(transaction.error ?? new Error("the browser could not save it"));
      }),
  };
}

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
