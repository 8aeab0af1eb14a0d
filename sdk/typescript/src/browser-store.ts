import { isNumber, merged, PREFIX, type Store } from "./memory.ts";

const [DATABASE, ITEMS] = ["tessellate", "items"];
/**
 * Heights change all the time, and a tab that is paused in a transaction keeps its lock, so they and the nonces are kept apart
 * from the calls and the key. A second object store would need an upgrade, which any open tab of an earlier page would block.
 */
const NUMBERS_DATABASE = "tessellate-numbers";

/**
 * A store for a page: `localStorage`, with a durable copy in IndexedDB. `localStorage` alone reaches the disk seconds after a
 * write, and tabs do not lock it, so a crash or another tab can undo one. What it has lost is put back here.
 */
export async function browserStore(): Promise<Required<Store>> {
  const [main, numbers] = [await restoreFrom(DATABASE), await restoreFrom(NUMBERS_DATABASE)];

  return {
    getItem: (key) => localStorage.getItem(key),
    setItem: (key, value) => localStorage.setItem(key, value),
    save: (key, change, durability = "strict") =>
      new Promise((resolve, reject) => {
        const transaction = (isNumber(key) ? numbers : main).transaction(ITEMS, "readwrite", { durability });
        const items = transaction.objectStore(ITEMS);
        const old = items.get(key);
        let value: string;
        old.onsuccess = () => items.put((value = change(old.result ?? null)), key);
        transaction.oncomplete = () => resolve(value);
        transaction.onabort = () => reject(transaction.error ?? new Error("the browser could not save it"));
      }),
  };
}

/** Opens a database, and merges what it has into `localStorage`. */
async function restoreFrom(name: string): Promise<IDBDatabase> {
  const opening = indexedDB.open(name);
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
  return database;
}

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
