import { isNumber, merged, PREFIX } from "./memory.ts";

/** An item which says that `localStorage` lacks nothing that the databases have. It goes if that is cleared or full. */
const WHOLE = "tessellate-restored";
const OVERFLOW_CHANNEL = "tessellate-overflow";

/** `localStorage`, made to keep the clients' items when it is full, and their heights when two tabs write at once. */
export class LocalItems {
  /** The clients' items that did not fit. IndexedDB has them for the next page, and open pages are told of the numbers. */
  readonly #overflow = new Map<string, string>();
  readonly #tabs = new BroadcastChannel(OVERFLOW_CHANNEL);

  constructor() {
    this.#tabs.onmessage = ({ data: [key, value] }) =>
      this.#overflow.set(key, merged(key, this.get(key), value));
  }

  static areWhole(): boolean {
    return localStorage.getItem(WHOLE) !== null;
  }

  markWhole(): void {
    if (this.#overflow.size === 0) fits(WHOLE, "yes");
  }

  get(key: string): string | null {
    const copies = [this.#overflow.get(key) ?? [], marksOf(key)].flat();
    return copies.reduce((value: string | null, copy) => merged(key, value, copy), localStorage.getItem(key));
  }

  set(key: string, value: string): void {
    if (!key.startsWith(PREFIX)) return localStorage.setItem(key, value);
    if (fits(key, value) && (!isHeight(key) || mark(key, value))) return void this.#overflow.delete(key);
    this.#overflow.set(key, value);
    localStorage.removeItem(WHOLE);
    if (isNumber(key)) this.#tabs.postMessage([key, value]);
  }
}

function isHeight(key: string): boolean {
  return isNumber(key) && key.includes(".seen.");
}

/**
 * Another tab's late write can lower an item. So a height is also kept in the name of an empty item, `KEY=HEIGHT`, which
 * is removed only by a tab that has written a higher one. Returns whether that fitted.
 */
function mark(key: string, height: string): boolean {
  if (!fits(`${key}=${height}`, "")) return false;
  for (const old of marksOf(key)) if (Number(old) < Number(height)) localStorage.removeItem(`${key}=${old}`);
  return true;
}

function marksOf(key: string): string[] {
  const names = isHeight(key) ? Object.keys(localStorage) : [];
  return names.flatMap((name) => (name.startsWith(`${key}=`) ? [name.slice(key.length + 1)] : []));
}

function fits(key: string, value: string): boolean {
  try {
    localStorage.setItem(key, value);
    return true;
  } catch {
    return false;
  }
}
