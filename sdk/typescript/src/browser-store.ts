// A tab that is paused in an IndexedDB transaction keeps its lock, for about a minute in Chromium. It can be paused between
// any two statements, so no way of writing a transaction prevents that. Instead, the other tabs do without that database.

import { LocalItems } from "./local-items.ts";
import { isNumber, merged, PREFIX, type Change, type Store } from "./memory.ts";

const [MAIN, ITEMS] = ["tessellate", "items"];
/**
 * Heights change all the time, so they and the nonces are kept apart from the calls and the key. A second object store would
 * need an upgrade, which any open tab of an earlier page would block.
 */
const NUMBERS = "tessellate-numbers";
/** A call goes to one of these if all before it are locked. Each is made when it is first needed. */
const SPARES = [1, 2, 3, 4, 5, 6, 7].map((number) => `tessellate-spare-${number}`);
/** How long a database is waited for before it is taken to be locked. A wrong guess loses nothing. */
const LOCKED_AFTER_MS = 500;
/** The name of a shared Web Lock, which each page holds once it has its store. */
const RESTORED = "tessellate-restored";

/**
 * A store for a page: `localStorage`, with a durable copy in IndexedDB. `localStorage` alone reaches the disk seconds after a
 * write, and tabs do not lock it, so a crash or another tab can undo one. What it has lost is put back here.
 */
export async function browserStore(): Promise<Required<Store>> {
  const [databases, local] = [new Databases(), new LocalItems()];
  await restore(databases, local);

  return {
    getItem: (key) => local.get(key),
    setItem: (key, value) => local.set(key, value),
    async save(key, change, durability = "strict") {
      if (isNumber(key)) return databases.write([NUMBERS], key, change, durability);
      // Reading first means that a spare is locked only when it has something to change.
      const changeSpare = async (name: string) => {
        const old = (await databases.read(name)).get(key);
        if (old && change(old) !== old) await databases.write([name], key, change, durability);
      };
      const [value] = await Promise.all([
        databases.write([MAIN], key, change, durability),
        ...(key.startsWith(PREFIX) ? databases.sparesInUse.map(changeSpare) : []),
      ]);
      return value;
    },
    saveAddition: (key, change) => databases.write([MAIN, ...SPARES], key, change, "strict"),
  };
}

/**
 * Merges every database into `localStorage`. After a crash they may hold the only copy of a call, so they are waited for however
 * slow they are. But if a page that has done this is still open, there has been no crash since, and this page need not wait
 * to know what that one knows. What it skips stays on disk for the next page.
 */
async function restore(databases: Databases, local: LocalItems): Promise<void> {
  let isWaiting = true;
  const restoreFrom = async (name: string) => {
    const items = await databases.read(name);
    // Calls that have ended meanwhile would come back.
    if (!isWaiting) return;
    for (const [key, copy] of items) local.set(key, merged(key, local.get(key), copy));
  };
  const restored = Promise.all([
    ...[MAIN, NUMBERS].map(restoreFrom),
    sparesOnDisk().then((names) => Promise.all(names.map(restoreFrom))),
  ]);
  const later = () => new Promise<void>((resolve) => setTimeout(resolve, LOCKED_AFTER_MS));
  while (isWaiting) isWaiting = !(await Promise.race([restored, later()])) && !(await isRestoredElsewhere());

  local.markWhole();
  // The lock lasts as long as the page, paused or not. Only a secure context has Web Locks.
  await new Promise((resolve) => {
    const hold = () => new Promise(() => resolve(null));
    (navigator.locks?.request(RESTORED, { mode: "shared" }, hold) ?? Promise.resolve()).then(
      resolve,
      resolve,
    );
  });
}

async function isRestoredElsewhere(): Promise<boolean> {
  const locks = await navigator.locks?.query().catch(() => {});
  return !!locks?.held?.some(({ name }) => name === RESTORED) && LocalItems.areWhole();
}

/** All of them, in a browser that cannot list its databases. */
async function sparesOnDisk(): Promise<string[]> {
  const listed = await indexedDB.databases?.();
  return SPARES.filter((spare) => listed?.some(({ name }) => name === spare) ?? true);
}

/** A page's connections to IndexedDB, each opened when it is first used. */
class Databases {
  readonly #opened = new Map<string, Promise<IDBDatabase>>();

  get sparesInUse(): string[] {
    return SPARES.filter((name) => this.#opened.has(name));
  }

  /** The clients' items. The commit frees the lock without waiting for this page to take the results. */
  async read(name: string): Promise<Map<string, string>> {
    const transaction = await this.#use(name, (database) => database.transaction(ITEMS));
    const [items, range] = [transaction.objectStore(ITEMS), IDBKeyRange.bound(PREFIX, `${PREFIX}~`)];
    const results = Promise.all([resultOf(items.getAllKeys(range)), resultOf(items.getAll(range))]);
    transaction.commit();
    const [keys, copies] = await results;
    return new Map(keys.map((key, i) => [key as string, copies[i]]));
  }

  /**
   * Changes an item in exactly one of the databases: the first to grant its lock. They are asked in order, with a wait between.
   * If this fails, nothing has been written or will be.
   */
  write(names: string[], key: string, change: Change, durability: IDBTransactionDurability): Promise<string> {
    return new Promise((resolve, reject) => {
      const waiting = new Set<IDBTransaction>();
      let timer: ReturnType<typeof setTimeout> | undefined;
      let isDecided = false;
      const decide = () => {
        isDecided = true;
        clearTimeout(timer);
        for (const transaction of waiting) {
          try {
            transaction.abort();
          } catch {
            // The browser has aborted it already.
          }
        }
      };
      const fail = (error: unknown) => isDecided || (decide(), reject(error));
      const tryIn = (database: IDBDatabase) => {
        if (isDecided) return;
        const transaction = database.transaction(ITEMS, "readwrite", { durability });
        const error = () => transaction.error ?? new Error("the browser could not save it");
        const items = transaction.objectStore(ITEMS);
        const old = items.get(key);
        waiting.add(transaction);
        transaction.onabort = () => fail(error());
        old.onsuccess = () => {
          if (isDecided) return;
          waiting.delete(transaction);
          decide();
          transaction.onabort = () => reject(error());
          const value = change(old.result ?? null);
          transaction.oncomplete = () => resolve(value);
          items.put(value, key);
        };
      };
      const ask = ([name, ...others]: string[]) => {
        if (others.length > 0) timer = setTimeout(() => ask(others), LOCKED_AFTER_MS);
        this.#use(name, tryIn).catch(fail);
      };
      ask(names);
    });
  }

  /** A browser may close a connection at any time, as iOS does in a background tab. It is then opened again. */
  async #use<T>(name: string, begin: (database: IDBDatabase) => T): Promise<T> {
    const opened = this.#open(name);
    try {
      return begin(await opened);
    } catch (error) {
      if (!(error instanceof DOMException && error.name === "InvalidStateError")) throw error;
      if (this.#opened.get(name) === opened) this.#opened.delete(name);
      return begin(await this.#open(name));
    }
  }

  #open(name: string): Promise<IDBDatabase> {
    if (!this.#opened.has(name)) {
      const opening = indexedDB.open(name);
      opening.onupgradeneeded = () => opening.result.createObjectStore(ITEMS);
      opening.addEventListener("error", () => this.#opened.delete(name));
      this.#opened.set(name, resultOf(opening));
    }
    return this.#opened.get(name)!;
  }
}

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
