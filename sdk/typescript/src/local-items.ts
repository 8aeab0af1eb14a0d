import { isNumber, merged, PREFIX } from "./memory.ts";

/** An item which says that `localStorage` lacks nothing that the databases have. It goes if that is cleared or full. */
const WHOLE = "tessellate-restored";
const OVERFLOW_CHANNEL = "tessellate-overflow";

/** `localStorage`, made to keep the clients' items when it is full, and their heights when two tabs write at once. */
export class LocalItems {
  /** The clients' items that did not fit. IndexedDB has them for the next page, and open pages are told of the numbers. */
  readonly #overflow = new Map<string, string>();
  /**
   * Another tab's late write can lower an item. So a height is also kept in the name of an empty item, `KEY=HEIGHT`, which
   * is removed only by a tab that knows of a higher one. These are the highest, by key, since listing the names is slow.
   */
  readonly #marks = new Map<string, number>();
  readonly #tabs = new BroadcastChannel(OVERFLOW_CHANNEL);

  constructor() {
    this.#tabs.onmessage = ({ data: [key, value] }) =>
      this.#overflow.set(key, merged(key, this.get(key), value));
    const list = (): void => Object.keys(localStorage).forEach((name) => this.#noteMark(name));
    addEventListener("storage", ({ key, newValue }) => key && newValue !== null && this.#noteMark(key));
    // A page hears of no changes while it is in the back-forward cache.
    addEventListener("pageshow", ({ persisted }) => persisted && list());
    list();
  }

  static areWhole(): boolean {
    return localStorage.getItem(WHOLE) !== null;
  }

  markWhole(): void {
    if (this.#overflow.size === 0) fits(WHOLE, "yes");
  }

  get(key: string): string | null {
    const copies = [this.#overflow.get(key) ?? [], this.#marks.get(key)?.toString() ?? []].flat();
    return copies.reduce((value: string | null, copy) => merged(key, value, copy), localStorage.getItem(key));
  }

  set(key: string, value: string): void {
    if (!key.startsWith(PREFIX)) return localStorage.setItem(key, value);
    if (fits(key, value) && (!isHeight(key) || this.#mark(key, value)))
      return void this.#overflow.delete(key);
    this.#overflow.set(key, value);
    localStorage.removeItem(WHOLE);
    if (isNumber(key)) this.#tabs.postMessage([key, value]);
  }

  /** Returns whether the mark fitted. */
  #mark(key: string, height: string): boolean {
    if (!fits(`${key}=${height}`, "")) return false;
    this.#noteMark(`${key}=${height}`);
    return true;
  }

  #noteMark(name: string): void {
    const [, key, digits] = /^(.*)=(\d+)$/.exec(name) ?? [];
    if (!key || !isHeight(key)) return;
    const [height, known = height] = [Number(digits), this.#marks.get(key)];
    this.#marks.set(key, Math.max(height, known));
    if (height !== known) localStorage.removeItem(`${key}=${Math.min(height, known)}`);
  }
}

function isHeight(key: string): boolean {
  return isNumber(key) && key.includes(".seen.");
}

function fits(key: string, value: string): boolean {
  try {
    localStorage.setItem(key, value);
    return true;
  } catch {
    return false;
  }
}
