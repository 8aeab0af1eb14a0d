// Runs a query again and again, each time with the rows that it has lacked, until it lacks none. crates/query does the same.

import { compare, toHex } from "../bytes.ts";
import type { Client, WaitOptions } from "../client.ts";
import { CursorExpired, InterfaceChanged } from "../errors.ts";
import type { Method } from "../interface.ts";
import { readModule } from "../module-rows.ts";
import { isKept } from "../modules.ts";
import { cellName } from "../network.ts";
import type { Stamp } from "../proof.ts";
import { provenanceIn, provenanceRange, type Provenance } from "../restores.ts";
import type { Pages } from "../rivals.ts";
import type { Verdict } from "../wire.ts";
import { Program, type Query } from "./program.ts";
import { Rows, type Wanted } from "./rows.ts";
import { Fetcher, fitIn, REQUESTS_AT_ONCE, Room, Snapshot } from "./snapshot.ts";

/** So many times all rows are read afresh at the newest height, which needs no wait for one to be retained. */
const FRESH_ROUNDS_MAX = 4;
/** At one height. */
const ROUNDS_MAX = 200;
const [PROGRAMS_MAX, REMEMBERED_MAX] = [32, 1024];

/** A query, and its method as the application knows it. */
export type Typed = Query & { declared: Method };

export interface Ended {
  verdict: Verdict;
  snapshot: Snapshot;
}

interface AskOptions extends WaitOptions {
  /** Rows of a kept height then come with its provenance, so that `askAgain` can carry them on. */
  isWatched?: boolean;
  freshRoundsMax?: number;
}

/** Remembers one client's compiled modules, and which rows each query has lately used. No answer depends on it. */
export class Querier {
  static readonly #ofClients = new WeakMap<Client, Querier>();
  /** By their hashes, and by the cells that last had them. */
  readonly #programs = new Map<string, Program>();
  readonly #ofCells = new Map<string, Program>();
  readonly #used = new Map<string, Wanted[]>();
  readonly #room = new Room();

  private constructor(private readonly client: Client) {}

  static of(client: Client): Querier {
    if (!this.#ofClients.has(client)) this.#ofClients.set(client, new Querier(client));
    return this.#ofClients.get(client)!;
  }

  async ask(query: Typed, options: AskOptions): Promise<Ended> {
    const name = `${cellName(query.cell)} ${query.method} ${toHex(query.args)}`;
    const ended = await this.#ask(query, this.#used.get(name) ?? (await this.#guess(query)), options);
    remember(this.#used, REMEMBERED_MAX, name, ended.snapshot.rows.used);
    return ended;
  }

  /** As `ask`, for a cell that seems to have run no message since the snapshot. If that is proven, it fetches no rows. */
  async askAgain(query: Typed, { read: then, rows }: Snapshot, options: AskOptions): Promise<Ended> {
    const snapshot = new Snapshot(query.cell, await this.client.carryOn(query.cell, then, options), rows);
    if (snapshot.read !== then) {
      this.client.see(query.cell.subnet, snapshot.read.stamp.height);
      const verdict = await this.run(query, snapshot, options);
      if (verdict) return { verdict, snapshot };
    }
    // Only the rows of a kept height can be carried on.
    return this.ask(query, { ...options, freshRoundsMax: 0 });
  }

  async #ask(query: Typed, wanted: Wanted[], options: AskOptions): Promise<Ended> {
    const [{ client }, { freshRoundsMax = FRESH_ROUNDS_MAX }] = [this, options];
    for (let round = 1; round <= freshRoundsMax && fitIn(REQUESTS_AT_ONCE, wanted); round++) {
      let [snapshot, unread]: [Snapshot?, Wanted[]?] = [];
      try {
        [snapshot, unread] = await Snapshot.newest(client, query.cell, wanted, options);
      } catch (error) {
        if (error instanceof CursorExpired) break;
        throw error;
      }
      const verdict = await this.run(query, snapshot, options);
      if (verdict && !snapshot.hasAged(client)) return { verdict, snapshot };
      // A range is kept whole, since the run may have stopped early in it.
      const { used, missed } = snapshot.rows;
      const isUsed = ({ start, end }: Wanted) =>
        used.some((it) => compare(it.start, end) < 0 && compare(start, it.end) < 0);
      wanted = [...wanted.filter(isUsed), ...missed];
      if (unread.length > 0) break;
    }
    // After a lost height the query goes on from the rows that it has found. A rival does not, or it would seem the faster.
    const found = { wanted };
    const work = (pages: Pages) => this.#atOneHeight(query, pages, wanted, found, options);
    return client.withPages(query.cell.subnet, work, options);
  }

  /** `found` has the rows that the oldest try has come to. */
  async #atOneHeight(
    query: Typed,
    pages: Pages,
    first: Wanted[],
    found: { wanted: Wanted[] },
    options: AskOptions,
  ): Promise<Ended & { stamp: Stamp }> {
    const fetcher = new Fetcher(pages, this.#room);
    try {
      let wasRival = pages.isRival();
      const snapshot = await fetcher.take(query.cell, wasRival ? first : found.wanted);
      const { rows, read } = snapshot;
      for (let round = 1; round <= ROUNDS_MAX; round++) {
        let verdict = await this.run(query, snapshot, options);
        const hasAged = snapshot.hasAged(this.client);
        if (verdict && (hasAged || options.isWatched))
          snapshot.read = { ...read, provenance: await provenanceAt(pages, read.stamp) };
        if (verdict && hasAged) verdict = (await this.#carryOn(query, snapshot, options)) ?? verdict;
        if (verdict) return { verdict, snapshot, stamp: snapshot.read.stamp };
        if (rows.missed.length === 0) throw new CursorExpired(read.stamp.height);
        // A rival that has outlived the others takes over from them.
        const inherited = wasRival && !pages.isRival() ? found.wanted : [];
        wasRival = pages.isRival();
        if (!wasRival) found.wanted = [...rows.used, ...rows.missed, ...inherited];
        rows.makeRoom();
        await fetcher.extend(snapshot, [...rows.missed, ...inherited]);
      }
    } finally {
      fetcher.close();
    }
    // It is no verdict, since the count of rounds depends on the client's guesses.
    throw new RangeError(
      `the query has over ${ROUNDS_MAX} reads that each depend on the last, so it has no answer. Send it as a call`,
    );
  }

  /** Moves the snapshot to the newest height if its cell has not changed, and gives the verdict there, since the query may read the time. */
  async #carryOn(query: Typed, snapshot: Snapshot, options: WaitOptions): Promise<Verdict | undefined> {
    const then = snapshot.read;
    snapshot.read = await this.client.carryOn(query.cell, then, options);
    const verdict = snapshot.read === then ? undefined : await this.run(query, snapshot, options);
    if (!verdict) snapshot.read = then;
    return verdict;
  }

  /** There is no verdict if rows are lacking, or the module has been deleted since they were read. */
  async run(query: Typed, { read, rows }: Snapshot, { signal }: WaitOptions): Promise<Verdict | undefined> {
    const [{ cell }, hash] = [query, toHex(read.module)];
    let program = this.#programs.get(hash);
    if (!program) {
      const wasm = await readModule(this.client, cell, read.module, { signal });
      if (!wasm) return undefined;
      remember(this.#programs, PROGRAMS_MAX, hash, (program = await Program.compile(wasm)));
    }
    remember(this.#ofCells, REMEMBERED_MAX, cellName(cell), program);
    if (!has(program, query))
      throw new InterfaceChanged(cellName(cell), { kind: "query", name: query.method });
    return program.run(query, { ...read.stamp, seq: read.seq }, rows);
  }

  /** The rows that it asks for first. */
  async #guess(query: Typed): Promise<Wanted[]> {
    const [program, rows] = [this.#ofCells.get(cellName(query.cell)), new Rows()];
    if (program && has(program, query)) await program.run(query, { timeUs: 0, height: 0, seq: 0 }, rows);
    return rows.missed;
  }
}

/** There is none if the height is no longer kept. A verdict is still true at that height. */
async function provenanceAt(pages: Pages, { height }: Stamp): Promise<Provenance | undefined> {
  try {
    return provenanceIn((await pages.later([provenanceRange()], height)).pages[0]);
  } catch (error) {
    if (error instanceof CursorExpired) return undefined;
    throw error;
  }
}

function has({ queries, declarations }: Program, { method, declared }: Typed): boolean {
  return queries.includes(method) && declarations.some((theirs) => isKept(declared, theirs));
}

/** A table that is full begins again. */
function remember<V>(table: Map<string, V>, sizeMax: number, key: string, value: V): void {
  if (table.size >= sizeMax && !table.has(key)) table.clear();
  table.set(key, value);
}
