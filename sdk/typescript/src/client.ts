import { Reader } from "./borsh.ts";
import { equal, join, toHex } from "./bytes.ts";
import { newSecretKey, publicKeyOf, signCall, type Call } from "./call.ts";
import { Invalid, Rejected, Unanswered } from "./errors.ts";
import { keys, only } from "./keys.ts";
import { fleeting, Memory, type Store } from "./memory.ts";
import { cellName, idOf, subnetOf, urlOf, type CellId, type NetworkFile } from "./network.ts";
import { Verifier, type Proof, type Stamp } from "./proof.ts";
import { Replicas, sleep, type Trouble } from "./replicas.ts";
import { encodeRead, outcomeIn, type Outcome, type Rejection } from "./wire.ts";
import type { Entry, KeyRange, Page } from "./witness.ts";

const RANGES_MAX = 8;
/** An honest replica breaks off only after at least this much of what was asked for. */
const PAGE_BYTES_MIN = 16 * 1024;
const READ_HEDGE_MS = 300;
const CALL_HEDGE_MS = 1000;
const PATIENCE_MS = 30_000;
const WATCH_EVERY_MS = 500;

export interface ClientOptions {
  /** An Ed25519 secret key. Without one the client makes its own, which is enough for reading. */
  secretKey?: Uint8Array;
  /** Keeps nonces, calls in flight and seen heights, but never the key. By default they die with the client. */
  store?: Store;
  /** Hears of each replica that was passed over, and why. */
  onTrouble?: (trouble: Trouble) => void;
  /** Replaces the global `fetch`. */
  fetch?: typeof fetch;
}

/** Requests give up with `Unanswered` when the signal fires, or after 30 s if there is none. */
export interface Patience {
  signal?: AbortSignal;
}

export interface WatchOptions {
  /** Ends the watch. */
  signal?: AbortSignal;
  /** The pause between two reads. */
  everyMs?: number;
  /** Hears of each read that proved the ranges to be still as they were last yielded. */
  onUnchanged?: (stamp: Stamp) => void;
}

/** A page for each range asked for, all of one height. */
export interface Read {
  stamp: Stamp;
  pages: Page[];
}

/** Parts of one cell, all as they were after it had run `seq` messages. */
export interface CellRead {
  stamp: Stamp;
  seq: number;
  module: Uint8Array;
  /** The entries of each range asked for. */
  ranges: Entry[][];
}

/** One user of a network. It believes nothing that it has not verified against the network file. */
export class Client {
  readonly publicKey: Uint8Array;
  readonly #secretKey: Uint8Array;
  readonly #memory: Memory;
  readonly #verifier: Verifier;
  readonly #subnets: Replicas[];
  /** Cells whose nonce this client has read, in case the key was used elsewhere since the store was written. */
  readonly #met = new Set<string>();
  readonly #sending = new Map<string, Promise<Outcome>>();
  /** For each cell, the last call to be given a nonce. Calls get theirs in the order in which they were made. */
  readonly #signing = new Map<string, Promise<unknown>>();

  constructor(
    readonly network: NetworkFile,
    options: ClientOptions = {},
  ) {
    this.#secretKey = options.secretKey ?? newSecretKey();
    this.publicKey = publicKeyOf(this.#secretKey);
    this.#memory = new Memory(options.store ?? fleeting(), `tess.${network.id}.${toHex(this.publicKey)}`);
    this.#verifier = new Verifier(network);
    this.#subnets = network.subnets.map(({ members }, subnet) => {
      const addresses = members.map(urlOf);
      return new Replicas(subnet, addresses, options.fetch ?? fetch, options.onTrouble ?? (() => {}));
    });
  }

  /** The newest height that this user has seen of a subnet. No later read is older. */
  seen(subnet: number): number {
    return this.#memory.seen(subnet);
  }

  /** Raises that height, as when a reply tells of a step that ran on another subnet. */
  see(subnet: number, height: number): void {
    this.#memory.see(subnet, height);
  }

  /** Signs a call, once, and resolves when it is saved. */
  async call(cell: CellId, method: string, args: Uint8Array, patience: Patience = {}): Promise<Outcome> {
    const signal = patience.signal ?? AbortSignal.timeout(PATIENCE_MS);
    const sign = () => this.#sign(cell, method, args, signal);
    const signed = (this.#signing.get(cellName(cell)) ?? Promise.resolve()).then(sign, sign);
    this.#signing.set(cellName(cell), signed);
    return this.#send(await signed, signal);
  }

  /** Sends again every call that has no outcome yet, as after a reload. None of them can run twice. */
  resume(patience: Patience = {}): { call: Call; outcome: Promise<Outcome> }[] {
    const signal = patience.signal ?? AbortSignal.timeout(PATIENCE_MS);
    return this.#memory.inFlight().map((call) => ({ call, outcome: this.#send(call, signal) }));
  }

  /** Reads up to 8 ranges at one height. A long answer breaks off, and its page says where to resume. */
  async read(subnet: number, ranges: KeyRange[], patience: Patience = {}): Promise<Read> {
    if (ranges.length > RANGES_MAX) throw new RangeError(`a read has at most ${RANGES_MAX} ranges`);
    const signal = patience.signal ?? AbortSignal.timeout(PATIENCE_MS);
    if (this.seen(subnet) === 0) await this.#findPresent(subnet, signal);
    const attempt = () => {
      const heightMin = this.seen(subnet);
      const accept = (proof: Proof) => this.#acceptRead(subnet, ranges, heightMin, proof);
      return { body: encodeRead(heightMin, ranges), accept };
    };
    return this.#replicas(subnet).ask<Read>({ path: "read", attempt, hedgeMs: READ_HEDGE_MS, signal });
  }

  /** Reads up to 7 ranges of a cell to their ends, starting again if the cell runs a message between two pages. */
  async readCell(cell: CellId, ranges: KeyRange[], patience: Patience = {}): Promise<CellRead> {
    const signal = patience.signal ?? AbortSignal.timeout(PATIENCE_MS);
    let sofar: CellRead | undefined;
    let left = ranges;
    for (;;) {
      const { stamp, pages } = await this.read(cell.subnet, [only(keys.row(cell)), ...left], { signal });
      const [row] = pages.shift()!.entries;
      if (!row) throw new RangeError(`there is no cell ${cellName(cell)} at height ${stamp.height}`);
      const reader = new Reader(row.value);
      const [seq, module] = [reader.u64(), reader.take(32)];
      if (sofar && (sofar.seq !== seq || !equal(sofar.module, module))) {
        [sofar, left] = [undefined, ranges];
        continue;
      }
      const before = sofar?.ranges;
      sofar = {
        stamp,
        seq,
        module,
        ranges: pages.map((page, i) => [...(before?.[i] ?? []), ...page.entries]),
      };
      if (pages.every((page) => !page.resume)) return sofar;
      left = left.map(({ end }, i) => ({ start: pages[i].resume ?? end, end }));
    }
  }

  /**
   * Yields ranges of a cell now, and again whenever a certified read shows them changed, until the signal fires.
   * It outlasts any outage. Changes that follow one another closely may be seen as one.
   */
  async *watch(cell: CellId, ranges: KeyRange[], options: WatchOptions = {}): AsyncGenerator<CellRead> {
    const { signal = new AbortController().signal, everyMs = WATCH_EVERY_MS } = options;
    for (let last: Entry[] | undefined; !signal.aborted; await sleep(everyMs, signal)) {
      let read;
      try {
        read = await this.readCell(cell, ranges, { signal });
      } catch (error) {
        if (error instanceof Unanswered) return;
        throw error;
      }
      const entries = read.ranges.flat();
      const same = (old: Entry, i: number) =>
        equal(old.key, entries[i].key) && equal(old.value, entries[i].value);
      if (last?.length === entries.length && last.every(same)) options.onUnchanged?.(read.stamp);
      else yield read;
      last = entries;
    }
  }

  #replicas(subnet: number): Replicas {
    subnetOf(this.network, subnet);
    return this.#subnets[subnet];
  }

  async #sign(cell: CellId, method: string, args: Uint8Array, signal: AbortSignal): Promise<Call> {
    if (!this.#met.has(cellName(cell))) {
      const { pages } = await this.read(cell.subnet, [only(keys.nonce(cell, this.publicKey))], { signal });
      for (const { value } of pages[0].entries) this.#memory.useNonces(cell, new Reader(value).u64());
      this.#met.add(cellName(cell));
    }
    const nonce = this.#memory.freeNonce(cell);
    const call = signCall(this.#secretKey, idOf(this.network), { cell, nonce, method, args });
    this.#memory.keep(call);
    return call;
  }

  #send(call: Call, signal: AbortSignal): Promise<Outcome> {
    const id = toHex(call.id);
    const sending =
      this.#sending.get(id) ?? this.#deliver(call, signal).finally(() => this.#sending.delete(id));
    this.#sending.set(id, sending);
    return sending;
  }

  async #deliver(call: Call, signal: AbortSignal): Promise<Outcome> {
    const { subnet } = call.cell;
    const accept = (proof: Proof) => outcomeIn(this.#verifier.verify(subnet, proof), call.id);
    const attempt = () => {
      // A call that was given up still holds its nonce, and this one waits behind it.
      for (const earlier of this.#memory.inFlight(call.cell).filter(({ nonce }) => nonce < call.nonce)) {
        this.#send(earlier, signal).catch(() => {});
      }
      return { body: call.bytes, accept };
    };
    try {
      const outcome = await this.#replicas(subnet).ask({
        path: "call",
        attempt,
        hedgeMs: CALL_HEDGE_MS,
        signal,
      });
      this.see(subnet, outcome.stamp.height);
      this.#memory.useNonces(call.cell, call.nonce + 1);
      this.#memory.forget(call);
      return outcome;
    } catch (error) {
      if (error instanceof Rejected) {
        if (error.rejection.kind === "NonceUsed") this.#memory.useNonces(call.cell, call.nonce + 1);
        this.#met.delete(cellName(call.cell));
        this.#memory.forget(call);
      }
      throw error;
    }
  }

  #acceptRead(subnet: number, ranges: KeyRange[], heightMin: number, proof: Proof): Read | Rejection {
    if (proof.claim.height < heightMin)
      throw new Invalid(`height ${proof.claim.height} is older than was asked for`);
    // Not a lie: another answer overtook this one on the way.
    if (proof.claim.height < this.seen(subnet)) return { kind: "Stale", lasting: false };

    const { stamp, witness } = this.#verifier.verify(subnet, proof);
    const pages = ranges.map((range) => witness.range(range));
    const broken = pages.findIndex((page) => page.resume);
    const shown = pages.slice(0, broken + 1).flatMap((page) => page.entries);
    if (
      broken >= 0 &&
      shown.reduce((sum, { key, value }) => sum + key.length + value.length, 0) < PAGE_BYTES_MIN
    ) {
      throw new Invalid("the answer leaves out what was asked for");
    }
    this.see(subnet, stamp.height);
    return { stamp, pages };
  }

  /** A proof may be true and yet years old, so a newcomer starts from the highest that 2f + 1 replicas show. */
  async #findPresent(subnet: number, signal: AbortSignal): Promise<void> {
    const proofs = await this.#replicas(subnet).poll(encodeRead(0, [only(join([0]))]), signal);
    for (const proof of proofs.sort((a, b) => b.claim.height - a.claim.height)) {
      try {
        return this.see(subnet, this.#verifier.verify(subnet, proof).stamp.height);
      } catch (error) {
        if (!(error instanceof Invalid)) throw error;
      }
    }
  }
}
