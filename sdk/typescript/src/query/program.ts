// The host's half of the ABI in docs/build/cell-reference.md, for a handler that only reads.

import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { join, littleEndian } from "../bytes.ts";
import { interfaceOf, queriesOf, type Declaration } from "../interface.ts";
import type { CellId } from "../network.ts";
import type { Failed, Verdict } from "../wire.ts";
import { STACK_BYTES } from "./frames.ts";
import { FUEL, MEMORY, metered, STACK } from "./metering.ts";
import type { Rows } from "./rows.ts";
import { Turns } from "./turns.ts";

/** For its instructions, and as much again for its host calls. Those cost about what a replica charges. */
const FUEL_MAX = 4e9;
const [READ_FUEL, HASH_FUEL, HASHED_BYTE_FUEL, SIGNATURE_FUEL] = [1100, 500, 3, 100_000];
const [KEY_BYTES_MAX, TEXT_BYTES_MAX, PAGE_BYTES] = [256, 512, 65_536];
/** Of arguments, and of a reply. */
export const VALUE_BYTES_MAX = 16_384;
const OUT_OF_GAS: Failed = { kind: "failed", failure: "OutOfGas" };
const TOO_MANY_ROWS: Failed = { kind: "failed", failure: "OverQuota", detail: "the query reads over 64 MiB" };
/** A browser has room for only about a hundred instances, and a run has the thread to itself anyway. */
const instances = new Turns(1);

export interface Query {
  cell: CellId;
  method: string;
  args: Uint8Array;
  caller: Uint8Array;
}

/** The state from which the rows are. */
export interface Circumstances {
  timeUs: number;
  height: number;
  seq: number;
}

/** A module that has been compiled. */
export class Program {
  private constructor(
    private readonly module: WebAssembly.Module,
    readonly declarations: Declaration[],
    readonly queries: string[],
  ) {}

  static async compile(wasm: Uint8Array): Promise<Program> {
    return new Program(await WebAssembly.compile(metered(wasm)), interfaceOf(wasm), queriesOf(wasm));
  }

  /** The verdict that a call would get in that state, unless `rows.missed` then has what is lacking. */
  async run(query: Query, at: Circumstances, rows: Rows): Promise<Verdict | undefined> {
    const endTurn = await instances.take();
    return this.#run(query, at, rows).finally(endTurn);
  }

  async #run(query: Query, at: Circumstances, rows: Rows): Promise<Verdict | undefined> {
    const host = new Host(rows);
    const { exports } = await WebAssembly.instantiate(this.module, { tess: host.imports(this.module) });
    const [fuel, stack] = [exports[FUEL], exports[STACK]] as WebAssembly.Global[];
    stack.value = BigInt(STACK_BYTES);
    [host.memory, fuel.value] = [exports[MEMORY] as WebAssembly.Memory, BigInt(FUEL_MAX)];
    rows.beginRun();
    let verdict: Verdict;
    try {
      host.deliver((exports.__heap_base as WebAssembly.Global).value, invocation(query, at));
      const place = (exports[`call:${query.method}`] as () => bigint)();
      verdict = verdictOf(host.bytes(Number(place >> 32n), Number(BigInt.asUintN(32, place))));
    } catch (error) {
      const detail = stack.value < 0n ? "it called too deep" : (error as Error).message;
      verdict =
        fuel.value < 0n || host.fuel < 0 ? OUT_OF_GAS : { kind: "failed", failure: "Trapped", detail };
    }
    return rows.missed.length > 0 ? undefined : rows.needsTooMuch ? TOO_MANY_ROWS : verdict;
  }
}

class Host {
  memory!: WebAssembly.Memory;
  fuel = FUEL_MAX;
  #view = new Uint8Array();

  constructor(private readonly rows: Rows) {}

  imports(module: WebAssembly.Module): WebAssembly.ModuleImports {
    const refuse = () => stop("a query can only read");
    const seek =
      (reverse: boolean) =>
      (start: number, startLength: number, end: number, endLength: number, out: number, room: number) => {
        const found = this.rows.seek(this.#key(start, startLength, 1), this.#key(end, endLength, 1), reverse);
        this.#receive(out, room, found?.value, found?.key);
        return found ? BigInt(found.key.length * 2 ** 32 + found.value.length) : -1n;
      };
    return {
      ...Object.fromEntries(WebAssembly.Module.imports(module).map(({ name }) => [name, refuse])),
      get: (key: number, length: number, out: number, room: number) => {
        const value = this.rows.get(this.#key(key, length, 0));
        this.#receive(out, room, value);
        return value?.length ?? -1;
      },
      first: seek(false),
      last: seek(true),
      log_text: () => this.#pay(READ_FUEL),
      panic: (text: number, length: number) =>
        stop(`panicked at ${new TextDecoder().decode(this.bytes(text, Math.min(length, TEXT_BYTES_MAX)))}`),
      sha256: (bytes: number, length: number, out: number) =>
        this.bytes(out, 32).set(sha256(this.#toHash(bytes, length))),
      p256_verify: (
        key: number,
        message: number,
        length: number,
        signature: number,
        signatureLength: number,
      ) => {
        this.#pay(SIGNATURE_FUEL);
        return Number(
          isSigned(
            this.bytes(key, 65),
            this.#toHash(message, length),
            this.bytes(signature, signatureLength),
          ),
        );
      },
    };
  }

  deliver(start: number, invocation: Uint8Array): void {
    const lacking = start + invocation.length - this.memory.buffer.byteLength;
    if (lacking > 0) this.memory.grow(Math.ceil(lacking / PAGE_BYTES));
    this.bytes(start, invocation.length).set(invocation);
  }

  /** They change with the memory. */
  bytes(start: number, length: number): Uint8Array {
    // A view is emptied when the memory grows.
    if (this.#view.length === 0) this.#view = new Uint8Array(this.memory.buffer);
    if (start < 0 || length < 0 || start + length > this.#view.length)
      stop("it passed the host an address outside its memory");
    return this.#view.subarray(start, start + length);
  }

  #key(start: number, length: number, extraBytes: number): Uint8Array {
    if (length > KEY_BYTES_MAX + extraBytes)
      stop(`a key may have ${KEY_BYTES_MAX + extraBytes} bytes, not ${length}`);
    return this.bytes(start, length);
  }

  #toHash(start: number, length: number): Uint8Array {
    const bytes = this.bytes(start, length);
    this.#pay(HASH_FUEL + HASHED_BYTE_FUEL * length);
    return bytes;
  }

  /** Ends a read. What it found is written only if it fits. */
  #receive(out: number, room: number, value?: Uint8Array, key?: Uint8Array): void {
    const length = (value?.length ?? 0) + (key?.length ?? 0);
    this.#pay(this.rows.hasGuessedEnough || this.rows.needsTooMuch ? Infinity : READ_FUEL + length);
    if (!value || length > room >>> 0) return;
    const place = this.bytes(out, length);
    place.set(value);
    if (key) place.set(key, value.length);
  }

  #pay(fuel: number): void {
    if ((this.fuel -= fuel) < 0) stop("out of gas");
  }
}

function stop(why: string): never {
  throw new Error(why);
}

function isSigned(key: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  try {
    return p256.verify(signature, message, key, { format: "der", lowS: false });
  } catch {
    return false;
  }
}

function invocation({ cell, args, caller }: Query, { timeUs, height, seq }: Circumstances): Uint8Array {
  const clock = [timeUs, height, seq].map((number) => littleEndian(number, 8));
  const id = [littleEndian(cell.subnet, 2), littleEndian(cell.tenant, 2), littleEndian(cell.number, 4)];
  return join(
    ...clock,
    ...id,
    new Uint8Array(32),
    [0],
    caller,
    [0, 0, 0],
    littleEndian(args.length, 4),
    args,
  );
}

function verdictOf(ending: Uint8Array): Verdict {
  const [tag, value] = [ending[0], ending.slice(1)];
  if (value.length > VALUE_BYTES_MAX) stop(`a reply may have ${VALUE_BYTES_MAX} bytes, not ${value.length}`);
  if (tag === 0) return { kind: "replied", reply: value };
  if (tag === 1 || tag === 2) return { kind: "refused", refusal: value };
  return stop(tag === 5 ? "the arguments are not of the handler's types" : "a query can only read");
}
