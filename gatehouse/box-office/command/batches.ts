// The office's calls of one method, sent together while there are many. The cell has `METHOD_all`, which takes a list of arguments.
//
// A key's calls to a cell must arrive in order, so they all pass through one node. That takes about 2,500 of these a second, since
// a call that it turns away holds up all those behind it (journal/waiting-room.md).

import { Unfinished, type Bridge } from "./bridge.ts";

/** Calls leave at least this far apart, since a burst would pass the node's share of a block's gas. An idle server sends at once. */
const INTERVAL_MS = 20;
const ITEMS_MAX = 40;
/** What a call's arguments may have, less the list's length. */
const BYTES_MAX = 16 * 1024 - 4;

type Reply<T> = { value: T; height: number };

interface Item<T> {
  args: object;
  bytes: number;
  resolve(reply: Reply<T> | Promise<Reply<T>>): void;
  reject(error: unknown): void;
}

/** Each item must be safe to repeat. */
export class Batches<T> {
  readonly #waiting: Item<T>[] = [];
  /** It is set for an interval after each call. */
  #timer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly bridge: Pick<Bridge, "call">,
    private readonly method: string,
  ) {}

  /** It ends as the bridge's `call` does. The arguments take at most `bytes` when they are encoded. */
  call(args: object, bytes: number): Promise<Reply<T>> {
    return new Promise((resolve, reject) => {
      this.#waiting.push({ args, bytes, resolve, reject });
      if (!this.#timer) this.#sendNext();
    });
  }

  #sendNext(): void {
    let total = 0;
    const fitting = this.#waiting
      .slice(0, ITEMS_MAX)
      .filter(({ bytes }, at) => (total += bytes) <= BYTES_MAX || at === 0);
    const items = this.#waiting.splice(0, fitting.length);
    this.#timer = items.length > 0 ? setTimeout(() => this.#sendNext(), INTERVAL_MS) : undefined;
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
