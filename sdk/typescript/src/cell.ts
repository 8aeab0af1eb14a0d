import { Reader } from "./borsh.ts";
import { compare, join } from "./bytes.ts";
import type { Call } from "./call.ts";
import type { CallOptions, Client, ReadOptions, WaitOptions, WatchOptions } from "./client.ts";
import { CursorExpired, InterfaceChanged, Unanswered, Undecoded } from "./errors.ts";
import {
  decode,
  decodeKey,
  digestOf,
  encode,
  encodeKey,
  encodeLeading,
  plainName,
  type Declaration,
  type Method,
} from "./interface.ts";
import { keys, only, under } from "./keys.ts";
import { Modules } from "./modules.ts";
import { cellName, type CellId } from "./network.ts";
import { copyOf, copyOfRead, type CellRead } from "./paging.ts";
import { areOfOtherChains, type Stamp } from "./proof.ts";
import { refuseRepeats } from "./repeats.ts";
import type { Outcome, Selection } from "./wire.ts";
import type { Entry } from "./witness.ts";

/** The types of a cell's interface, as `tess-types` writes them. */
export interface Shape {
  calls: Record<string, { args: unknown; reply: unknown; refusal: unknown }>;
  values: Record<string, { value: unknown }>;
  maps: Record<string, { key: unknown; value: unknown }>;
}

/** An interface whose types the compiler knows. */
export type Described<S extends Shape> = Declaration[] & { shape?: S };

/** Some part of a cell's store, and how to read it. */
export interface View<T> {
  range: Selection;
  decode(entries: Entry[]): T;
  /** What `decode` relies on. By default that is all that the cell stores. */
  uses?: Declaration[];
}

/** What some views showed, all after the same `seq` messages. */
export interface Seen<T> {
  stamp: Stamp;
  /** If so, this is not known to be the present state, and must not be shown as such. */
  isStale: boolean;
  seq: number;
  values: T;
}

/** The first members of a key that is a tuple or a struct. */
export type Leading<K> = K extends Uint8Array ? never : K extends object ? Partial<K> : never;

/** A part of a `Map`: the keys that begin with `prefix`, where `from` is in and `to` is out. Only `limit` entries are wanted. */
export interface Bounds<K> {
  prefix?: unknown extends K ? unknown : Leading<K>;
  from?: K | Leading<K>;
  to?: K | Leading<K>;
  limit?: number;
  /** Begins with the last entry. */
  reverse?: boolean;
}

/** Where the next page of a `Map` starts, and the height of the pages so far. */
export interface Cursor<K> {
  key: K;
  height: number;
  /** The time and hash of that height's block. After a restore, another block has the same height. */
  timeUs?: number;
  block?: string;
}

type KeyOf<S extends Shape, N extends keyof S["maps"]> = S["maps"][N]["key"];
type EntryOf<S extends Shape, N extends keyof S["maps"]> = [KeyOf<S, N>, S["maps"][N]["value"]];
type Views<T> = { [K in keyof T]: View<T[K]> };
type Name<T> = keyof T & string;
export type OutcomeOf<S extends Shape, M extends Name<S["calls"]>> = Outcome<
  S["calls"][M]["reply"],
  S["calls"][M]["refusal"]
>;

export interface CellOptions {
  /**
   * Says that the interface is that of the module which the cell has now, as when a page is served with it. A call then reads
   * nothing first. A read still fetches its module once, since any proof may be from just before an upgrade.
   */
  isCurrent?: boolean;
  /** The hash of the module that the interface was made from. It implies `isCurrent`, and that module is never fetched. */
  module?: Uint8Array;
  /** Says that the module has no interface. It implies `isCurrent`, and calls name no types, so nothing guards them from an upgrade. */
  isUndescribed?: boolean;
}

/** One cell, used through its interface. Whatever its module does not declare in the same way fails with `InterfaceChanged`. */
export class Cell<S extends Shape = Shape> {
  readonly #modules: Modules;
  /** The interface, if it is said to be current. */
  readonly #current?: Declaration[];
  readonly #isUndescribed: boolean;

  constructor(
    readonly client: Client,
    readonly id: CellId,
    readonly declarations: Described<S>,
    { isCurrent, module, isUndescribed = false }: CellOptions = {},
  ) {
    this.id = { ...id };
    this.#modules = Modules.of(client);
    this.#current = isCurrent || module || isUndescribed ? declarations : undefined;
    this.#isUndescribed = isUndescribed;
    if (module) this.#modules.vouch(declarations, module);
  }

  /** The call names the type of its arguments. If an upgrade that changes it comes first, the call fails as `Invalid`, and does not run. */
  async call<M extends Name<S["calls"]>>(method: M, args: S["calls"][M]["args"], options?: CallOptions) {
    const ours = this.#declared("call", method);
    const bytes = encode(ours.args, args);
    if (ours.named) refuseRepeats(ours.named.args, bytes);
    const { signal, isUnderWay, onStored } = options ?? {};
    const ready = this.#checkCall(method, options).then(({ args, named }) => {
      if (named && !ours.named) refuseRepeats(named.args, bytes);
      return this.#isUndescribed ? undefined : digestOf(args, named?.args);
    });
    // It may fail before the call's turn to be signed.
    ready.catch(() => {});
    return this.#decoded(method, options, (beforeForgetting) =>
      this.client.call(this.id, method, bytes, { signal, isUnderWay, onStored, ready, beforeForgetting }),
    );
  }

  /** As `Client.resend`, for a call of this method. Use it for the calls from `Client.resume`, as soon as you have them. */
  resend<M extends Name<S["calls"]>>(method: M, call: Call, options?: CallOptions) {
    return this.#decoded(method, options, (beforeForgetting) =>
      this.client.resend(call, { ...options, beforeForgetting }),
    );
  }

  /** Decoding may need the network, and if the program ends meanwhile, `resume` must still find the call. */
  async #decoded<M extends Name<S["calls"]>>(
    method: M,
    options: WaitOptions | undefined,
    send: (beforeForgetting: (outcome: Outcome) => Promise<void>) => Promise<unknown>,
  ): Promise<OutcomeOf<S, M>> {
    let decoded!: OutcomeOf<S, M>;
    await send(async (outcome) => void (decoded = await this.decodeOutcome(method, outcome, options)));
    return decoded;
  }

  /** For a call from `Client.resume`, as is `decodeOutcome`. Give its `argsType` too, since it may be from before an upgrade. */
  decodeArgs<M extends Name<S["calls"]>>(
    method: M,
    args: Uint8Array,
    argsType?: Uint8Array,
  ): S["calls"][M]["args"] {
    const declared = this.#declared("call", method);
    if (argsType && !this.#modules.canDecode(declared, "args", argsType))
      throw new InterfaceChanged(cellName(this.id), declared);
    return decode(declared.args, args);
  }

  /** Fails only with `Undecoded`. */
  async decodeOutcome<M extends Name<S["calls"]>>(
    method: M,
    outcome: Outcome,
    options?: WaitOptions,
  ): Promise<OutcomeOf<S, M>> {
    if (outcome.kind === "failed") return outcome;
    try {
      const { reply, refusal } = this.#declared("call", method);
      // Any module may have run a call that named no type, such as one that an earlier release left in the store.
      if (!outcome.type && !this.#isUndescribed) throw new Error("the call named no type");
      if (!outcome.type) await this.#checkCall(method, options);
      else
        await this.#checkType(
          method,
          outcome.kind === "replied" ? "reply" : "refusal",
          outcome.type,
          options,
        );
      if (outcome.kind === "replied") return { ...outcome, reply: decode(reply, outcome.reply) };
      return { ...outcome, refusal: decode(refusal, outcome.refusal) };
    } catch (error) {
      throw new Undecoded(outcome, error as Error);
    }
  }

  /** A `Value`. Here `undefined` is proof that it is not set. */
  value<N extends Name<S["values"]>>(name: N): View<S["values"][N]["value"] | undefined> {
    const declared = this.#declared("value", name);
    return {
      range: only(keys.stored(this.id, name)),
      decode: ([entry]) => entry && decode(declared.value, entry.value),
      uses: [declared],
    };
  }

  /** One entry of a `Map`. */
  entry<N extends Name<S["maps"]>>(
    name: N,
    key: S["maps"][N]["key"],
  ): View<S["maps"][N]["value"] | undefined> {
    const map = this.#declared("map", name);
    const range = only(keys.stored(this.id, join(map.name, "/", encodeKey(map.key, key))));
    return { range, decode: ([entry]) => entry && decode(map.value, entry.value), uses: [map] };
  }

  /** How many calls this client's key has made to the cell. */
  nextNonce(): View<number> {
    return {
      range: only(keys.nonce(this.id, this.client.publicKey)),
      decode: ([entry]) => (entry ? new Reader(entry.value).u64() : 0),
      uses: [],
    };
  }

  /** A `Map` or a part of it, in the order of its keys. */
  map<N extends Name<S["maps"]>>(
    name: N,
    { prefix, from, to, limit, reverse }: Bounds<KeyOf<S, N>> = {},
  ): View<EntryOf<S, N>[]> {
    const map = this.#declared("map", name);
    if (prefix !== undefined && !(typeof map.key === "object" && ("tuple" in map.key || "struct" in map.key)))
      throw new TypeError(`a prefix is the first members of a key, but those of ${name} have only one`);
    const place = keys.stored(this.id, `${map.name}/`);
    const bound = (key: unknown) =>
      key === undefined ? undefined : join(place, encodeLeading(map.key, key));
    const all = under(bound(prefix) ?? place);
    const [start, end] = [bound(from) ?? all.start, bound(to) ?? all.end];
    return {
      range: {
        start: compare(start, all.start) > 0 ? start : all.start,
        end: compare(end, all.end) < 0 ? end : all.end,
        limit,
        reverse,
      },
      decode: (entries) =>
        entries.map(({ key, value }) => [
          decodeKey(map.key, key.subarray(place.length)),
          decode(map.value, value),
        ]),
      uses: [map],
    };
  }

  /**
   * Up to `limit` entries of a `Map`, and a cursor if there are more. Given that cursor and the same bounds, it reads the
   * next entries at the same height. A cursor lasts 10 s from its page, and then fails with `CursorExpired`.
   */
  async page<N extends Name<S["maps"]>>(
    name: N,
    { limit, cursor, ...bounds }: Bounds<KeyOf<S, N>> & { limit: number; cursor?: Cursor<KeyOf<S, N>> },
    { signal }: WaitOptions = {},
  ): Promise<Seen<EntryOf<S, N>[]> & { cursor?: Cursor<KeyOf<S, N>> }> {
    // One entry more shows whether there is a next page, and where it starts.
    const view = this.map(name, { ...bounds, limit: limit + 1 });
    if (cursor) {
      const { start, end } = this.entry(name, cursor.key).range;
      Object.assign(view.range, bounds.reverse ? { end } : { start });
    }
    const at = cursor?.height ?? "retained";
    const { stamp, isStale, seq, ranges } = await this.#read([view], { signal, at });
    if (cursor && areOfOtherChains(cursor, stamp)) throw new CursorExpired(stamp.height);
    const values = view.decode(ranges[0]);
    const [next] = values.splice(limit);
    return {
      stamp,
      isStale,
      seq,
      values,
      cursor: next && { key: next[0], height: stamp.height, timeUs: stamp.timeUs, block: stamp.block },
    };
  }

  async read<T extends unknown[]>(views: [...Views<T>], options?: ReadOptions): Promise<Seen<T>> {
    const copies = copiesOf(views);
    return seen<T>(copies, await this.#read(copies, options));
  }

  /** As `Client.prove`. */
  prove(views: View<unknown>[], options?: WaitOptions): Promise<Uint8Array> {
    return this.client.prove(this.id, rangesOf(views), options);
  }

  /** As `read`, from what `prove` gave for the same views. It needs no connection, unless the cell's module is new to this client. */
  async readRelayed<T extends unknown[]>(views: [...Views<T>], proof: Uint8Array): Promise<Seen<T>> {
    const copies = copiesOf(views);
    const read = await this.client.readRelayed(this.id, rangesOf(copies), proof);
    // The proof may be from before an upgrade to these very types, which only a read of the present state shows.
    const isOfOtherTypes = (error: unknown) => error instanceof InterfaceChanged || Promise.reject(error);
    const isOld = (await this.#checkRead(copies, read, {}).catch(isOfOtherTypes)) || this.#isOvertaken(read);
    return seen<T>(copies, isOld ? await this.#read(copies) : read);
  }

  /** As `read`, now and after each certified change, until the signal fires. */
  watch<T extends unknown[]>(views: [...Views<T>], options?: WatchOptions): AsyncGenerator<Seen<T>> {
    return this.#watch<T>(copiesOf(views), options);
  }

  async *#watch<T>(views: View<unknown>[], options?: WatchOptions): AsyncGenerator<Seen<T>> {
    const signal = options?.signal ?? new AbortController().signal;
    let last: CellRead | undefined;
    for (let isAgain = true; isAgain;) {
      isAgain = false;
      for await (const read of this.client.watch(this.id, rangesOf(views), { ...options, signal })) {
        try {
          const checked = this.#checkRead(views, read, { signal });
          // Rule `fresh.silence`. The client's own timer stands still while a new module is fetched.
          if (last && !last.isStale && !(await endsWithin(checked, MODULE_FETCH_FRESH_MS)))
            yield seen<T>(views, (last = { ...last, isStale: true }));
          isAgain = (await checked) || (!read.isStale && this.#isOvertaken(read));
        } catch (error) {
          if (error instanceof Unanswered) return;
          throw error;
        }
        if (isAgain) break;
        yield seen<T>(views, (last = read));
      }
      // A newer state is known to exist, and the next watch cannot mark as stale what this one has given.
      if (isAgain && last && !last.isStale) yield seen<T>(views, (last = { ...last, isStale: true }));
    }
  }

  async #read(views: View<unknown>[], options: ReadOptions = {}): Promise<CellRead> {
    for (;;) {
      const read = await this.client.readCell(this.id, rangesOf(views), options);
      if (await this.#checkRead(views, read, options)) continue;
      if (typeof options.at === "number" || !this.#isOvertaken(read)) return read;
    }
  }

  /** Rule `fresh.floor`, which the client checked before this `Cell`'s own waits. */
  #isOvertaken({ stamp }: CellRead): boolean {
    return stamp.height < this.client.seen(this.id.subnet);
  }

  /** Returns whether the module had to be fetched. The user has then seen a newer height, so the read is made again. */
  #checkRead(views: View<unknown>[], read: CellRead, options: WaitOptions): Promise<boolean> {
    this.#modules.note(this.id, read, this.#isUndescribed ? this.#current : undefined);
    const used = views.flatMap(({ uses }) => uses ?? this.declarations.filter(({ kind }) => kind !== "call"));
    return this.#modules.check(this.id, read.module, used, options, this.#current);
  }

  /** Returns the method as the cell's module declares it. */
  async #checkCall(method: string, { signal }: WaitOptions = {}): Promise<Method> {
    const declared = this.#declared("call", method);
    const module = this.#current
      ? this.#modules.newest(this.id)
      : (await this.client.readCell(this.id, [], { signal, at: "anyAge", needs: "nothing" })).module;
    if (module) await this.#modules.check(this.id, module, [declared], { signal }, this.#current);
    return this.#modules.declaredBy(module, declared);
  }

  /** A digest that is not ours may be that of an enum which has gained variants, and the cell's module tells. */
  async #checkType(
    method: string,
    part: "reply" | "refusal",
    digest: Uint8Array,
    { signal }: WaitOptions = {},
  ): Promise<void> {
    const declared = this.#declared("call", method);
    if (this.#modules.canDecode(declared, part, digest)) return;
    const { module } = await this.client.readCell(this.id, [], { signal, at: "anyAge", needs: "nothing" });
    await this.#modules.check(this.id, module, [declared], { signal });
    if (!this.#modules.canDecode(declared, part, digest))
      throw new Error(`the ${part} is of another type than this program knows`);
  }

  #declared<K extends Declaration["kind"]>(kind: K, name: string): Extract<Declaration, { kind: K }> {
    const found = this.declarations.find(
      (declared) => declared.kind === kind && plainName(declared) === name,
    );
    if (!found) throw new RangeError(`this cell's interface has no ${kind} named ${name}`);
    return found as Extract<Declaration, { kind: K }>;
  }
}

/** The caller may change its views while they are being read. */
function copiesOf(views: View<unknown>[]): View<unknown>[] {
  return views.map((view) => ({
    range: copyOf(view.range),
    decode: view.decode.bind(view),
    uses: view.uses,
  }));
}

function rangesOf(views: View<unknown>[]): Selection[] {
  return views.map((view) => view.range);
}

function seen<T>(views: View<unknown>[], read: CellRead): Seen<T> {
  const { stamp, isStale, seq, ranges } = copyOfRead(read);
  return { stamp, isStale, seq, values: views.map((view, i) => view.decode(ranges[i])) as T };
}

const MODULE_FETCH_FRESH_MS = 1000;

/** Whether the work ends in time, in either way. */
export function endsWithin(work: Promise<unknown>, ms: number): Promise<boolean> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, ms, false);
    const ended = () => (clearTimeout(timer), resolve(true));
    work.then(ended, ended);
  });
}
