// The office's calls of one method, sent together while there are many. The cell has `METHOD_all`, which takes a list of arguments.
//
// A key's calls to a cell must arrive in order, so they all pass through one node. That takes about 2,500 of these a second, since
// a call that it turns away holds up all those behind it (journal/waiting-room.md).

import { Unfinished, type Bridge } from "./bridge.ts";

/** A call that comes later than this after the last one is sent at once. */
const INTERVAL_MS = 25;
const ITEMS_MAX = 64;
/** What a call's arguments may have, less the list's length. */
const BYTES_MAX = 16 * 1024 - 4;

type Reply<T> = { value: T; height: number };

interface Item<T> {
  args: object;
  resolve(reply: Reply<T> | Promise<Reply<T>>): void;
  reject(error: unknown): void;
}

/** Each item must be safe to repeat. */
export class Batches<T> {
  #items: Item<T>[] = [];
  #bytes = 0;
  /** It is set for an interval after each call. */
  #timer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly bridge: Pick<Bridge, "call">,
    private readonly method: string,
  ) {}

  /** It ends as the bridge's `call` does. The arguments take at most `bytes` when they are encoded. */
  call(args: object, bytes: number): Promise<Reply<T>> {
    if (this.#bytes + bytes > BYTES_MAX || this.#items.length === ITEMS_MAX) this.#flush();
    return new Promise((resolve, reject) => {
      this.#items.push({ args, resolve, reject });
      this.#bytes += bytes;
      if (!this.#timer) this.#flush();
    });
  }

  #flush(): void {
    const items = this.#items;
    [this.#items, this.#bytes] = [[], 0];
    clearTimeout(this.#timer);
    this.#timer = items.length > 0 ? setTimeout(() => this.#flush(), INTERVAL_MS) : undefined;
    if (items.length === 1) this.#sendAlone(items[0]);
    if (items.length > 1) void this.#sendTogether(items);
  }

  #sendAlone({ args, resolve }: Item<T>): void {
    resolve(this.bridge.call(this.method, args));
  }

  /** An item that is refused goes again alone, to learn why. So do all, if one of them may have made the whole call fail. */
  async #sendTogether(items: Item<T>[]): Promise<void> {
    try {
      const args = { items: items.map((it) => it.args) };
      const { value: values, height } = await this.bridge.call<(T | null)[]>(`${this.method}_all`, args);
      for (const [index, value] of values.entries())
        if (value === null) this.#sendAlone(items[index]);
        else items[index].resolve({ value, height });
    } catch (error) {
      for (const item of items)
        if (error instanceof Unfinished) item.reject(error);
        else this.#sendAlone(item);
    }
  }
}
