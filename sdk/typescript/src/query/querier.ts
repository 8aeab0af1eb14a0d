// Runs a query again and again, each time with the rows that it has lacked, until it lacks none. crates/query does the same.

import { compare, toHex } from "../bytes.ts";
import type { Client, WaitOptions } from "../client.ts";
import { CursorExpired, InterfaceChanged, Unanswered } from "../errors.ts";
import type { Method } from "../interface.ts";
import { readModule } from "../module-rows.ts";
import { isKept } from "../modules.ts";
import { cellName } from "../network.ts";
import type { Verdict } from "../wire.ts";
import { Program, type Query } from "./program.ts";
import { Rows, type Wanted } from "./rows.ts";
import { ROW_BYTES_MAX, Snapshot } from "./snapshot.ts";

/** So many times all rows are read afresh at the newest height, which needs no wait for one to be retained. */
const FRESH_ROUNDS_MAX = 4;
const [ROUNDS_MAX, PROGRAMS_MAX, REMEMBERED_MAX] = [200, 32, 1024];

/** A query, and its method as the application knows it. */
export type Typed = Query & { declared: Method };

export interface Ended {
  verdict: Verdict;
  snapshot: Snapshot;
}

/** Remembers one client's compiled modules, and which rows each query has lately used. No answer depends on it. */
export class Querier {
  static readonly #ofClients = new WeakMap<Client, Querier>();
  /** By their hashes, and by the cells that last had them. */
  readonly #programs = new Map<string, Program>();
  readonly #ofCells = new Map<string, Program>();
  readonly #used = new Map<string, Wanted[]>();

  private constructor(private readonly client: Client) {}

  static of(client: Client): Querier {
    if (!this.#ofClients.has(client)) this.#ofClients.set(client, new Querier(client));
    return this.#ofClients.get(client)!;
  }

  async ask(query: Typed, options: WaitOptions): Promise<Ended> {
    const name = `${cellName(query.cell)} ${query.method} ${toHex(query.args)}`;
    let wanted = this.#used.get(name) ?? (await this.#guess(query));
    let [retained, mustRetain]: [Snapshot | undefined, boolean] = [undefined, false];
    for (let round = 1; round <= ROUNDS_MAX; round++) {
      let snapshot: Snapshot;
      try {
        snapshot = await (retained?.extend(this.client, wanted, options) ??
          Snapshot.take(this.client, query.cell, wanted, mustRetain, options));
      } catch (error) {
        if (!(error instanceof CursorExpired)) throw error;
        [retained, mustRetain] = [undefined, true];
        continue;
      }
      const { rows } = snapshot;
      let verdict = await this.run(query, snapshot, options);
      if (rows.bytes > ROW_BYTES_MAX) verdict ??= overQuota("reads over 64 MiB");
      if (round === ROUNDS_MAX) verdict ??= overQuota("has too many reads that each depend on the last");
      if (verdict) {
        remember(this.#used, REMEMBERED_MAX, name, rows.used);
        return { verdict, snapshot };
      }
      retained = snapshot.isRetained && rows.missed.length > 0 ? snapshot : undefined;
      mustRetain = round >= FRESH_ROUNDS_MAX || snapshot.isCutShort;
      // A range is kept whole, since the run may have stopped early in it.
      const used = retained ? [] : rows.used;
      const isUsed = ({ start, end }: Wanted) =>
        used.some((it) => compare(it.start, end) < 0 && compare(start, it.end) < 0);
      wanted = [...wanted.filter(isUsed), ...rows.missed];
    }
    throw new Unanswered(query.cell.subnet, "no source keeps a height for long enough");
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

function has({ queries, declarations }: Program, { method, declared }: Typed): boolean {
  return queries.includes(method) && declarations.some((theirs) => isKept(declared, theirs));
}

function overQuota(what: string): Verdict {
  return { kind: "failed", failure: "OverQuota", detail: `the query ${what}` };
}

/** A table that is full begins again. */
function remember<V>(table: Map<string, V>, sizeMax: number, key: string, value: V): void {
  if (table.size >= sizeMax && !table.has(key)) table.clear();
  table.set(key, value);
}
