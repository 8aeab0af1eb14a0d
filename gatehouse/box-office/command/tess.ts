// The organiser's folder, and the `tess` command that reaches its network.

import { execFile } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { decode, encode, fromHex, parseCell, toHex } from "@tessellate/client";
import { EventCell } from "../shared/event-cell.ts";
import type { Refusal, Terms } from "../shared/event.ts";
import { toJson } from "../shared/json.ts";

export const CELL_PREFIX = "event-";
const ENTRIES_A_READ = 20_000;
const NOT_DEPLOYED = "this event has not been deployed from this folder. Run `gatehouse deploy` first";

export interface TessOptions {
  dir: string;
  tenant: string;
  key?: string;
  tess: string;
}

/** A value as `tess` and the bridge write it. Every time and amount of an event is below 2^53. */
export type Json<T> = T extends Uint8Array
  ? string
  : T extends bigint
    ? number
    : T extends object
      ? { [K in keyof T]: Json<T[K]> }
      : T;

export type Verdict<Reply, Refusal> = { height: number } & (
  { verdict: "replied"; value: Reply } | { verdict: "refused"; value: Refusal }
);

export interface ListedCell {
  cell: string;
  name: string | null;
  module: string;
}

export interface Deployed extends ListedCell {
  terms: Json<Terms>;
}

export function readSecretKey(file: string): Uint8Array {
  return fromHex(readFileSync(file, "utf8").trim());
}

export class Tess {
  /** Where Gatehouse keeps its secrets. */
  readonly secrets: string;
  readonly issuerKeyFile: string;

  constructor(readonly options: TessOptions) {
    this.secrets = resolve(options.dir, "gatehouse");
    this.issuerKeyFile = join(this.secrets, "passes.key");
  }

  fileOf(
    id: string,
    extension: "key" | "token" | "bridge" | "providers" | `forgot-${number}` | `${string}.toml`,
  ): string {
    return join(this.secrets, `${CELL_PREFIX}${id}.${extension}`);
  }

  withKey(key: string): Tess {
    return new Tess({ ...this.options, key });
  }

  commandLine(...words: string[]): string[] {
    const { tess, dir, tenant, key } = this.options;
    return [tess, "--json", `--dir=${dir}`, `--tenant=${tenant}`, ...(key ? [`--key=${key}`] : []), ...words];
  }

  /** Resolves with each line that it printed. A cell's refusal is no error. */
  run<T>(...words: string[]): Promise<T[]> {
    const [program, ...args] = this.commandLine(...words);
    return new Promise<[Error | null, string]>((done) =>
      execFile(program, args, { maxBuffer: Infinity }, (error, output) => done([error, output])),
    ).then(([error, output]) => {
      const lines = output.split("\n").flatMap((line) => (line ? [JSON.parse(line)] : []));
      const last = lines.at(-1);
      if (!error || last?.verdict === "refused") return lines;
      if ("code" in error && error.code === "ENOENT")
        throw new Error(`cannot run \`${program}\`. Install it, or name it with --tess`);
      throw new Error(
        last ? (last.error ?? `the call is ${last.verdict}: ${JSON.stringify(last.value)}`) : error.message,
      );
    });
  }

  /** Makes the key if it is missing. */
  async publicKey(): Promise<string> {
    return (await this.run<{ key: string }>("whoami"))[0].key;
  }

  /** Whether this folder has the key of the event's office. */
  async isOffice({ id, office }: Json<Terms>): Promise<boolean> {
    const file = this.fileOf(id, "key");
    return existsSync(file) && office === (await this.withKey(file).publicKey());
  }

  /** Fails unless the event was deployed from this folder. */
  async deployed(id: string): Promise<Deployed> {
    const event = await this.find(id);
    if (!(await this.isOffice(event.terms))) throw new Error(NOT_DEPLOYED);
    return event;
  }

  /** Fails unless the event has been deployed. */
  async find(id: string): Promise<Deployed> {
    const notDeployed = new Error(NOT_DEPLOYED);
    // A read knows the name from earlier runs, so it needs only the event's own subnet.
    const [{ cell, value: terms }] = await this.run<{ cell: string; value: Json<Terms> }>(
      "read",
      CELL_PREFIX + id,
      "terms",
    ).catch((error: Error) =>
      Promise.reject(error.message.includes("has no cell named") ? notDeployed : error),
    );
    const listed = (await this.run<ListedCell>("cells", `--subnet=${parseCell(cell).subnet}`)).find(
      (it) => it.cell === cell,
    );
    if (!listed) throw notDeployed;
    return { ...listed, terms };
  }

  /** No argument may be text, since `tess` would keep its quotes. */
  async call<Refusal, Reply = unknown>(
    id: string,
    method: string,
    ...args: unknown[]
  ): Promise<Verdict<Reply, Refusal>> {
    return (
      await this.run<Verdict<Reply, Refusal>>("call", CELL_PREFIX + id, method, ...args.map(toJson))
    ).at(-1)!;
  }

  /** Resolves with the refusal, if any. The arguments go as bytes, since no word gives `tess` an optional text that reads `null`. */
  async setGate(id: string, device: string, name: string | null): Promise<Refusal | undefined> {
    const { args, refusal } = EventCell.flatMap((it) =>
      it.kind === "call" && it.name === "set_gate" ? [it] : [],
    )[0];
    const words = [
      "call",
      CELL_PREFIX + id,
      "set_gate",
      `--hex=${toHex(encode(args, { key: fromHex(device), name }))}`,
    ];
    const { verdict, value } = (await this.run<Verdict<string, string>>(...words)).at(-1)!;
    return verdict === "refused" ? (decode(refusal, fromHex(value)) as Refusal) : undefined;
  }

  async read<T>(id: string, item: string, ...key: unknown[]): Promise<Json<T>> {
    const [reading] = await this.run<{ value: Json<T> }>("read", CELL_PREFIX + id, item, ...key.map(toJson));
    return reading.value;
  }

  /** They are read in parts, so that each read of a large map ends in time, and so they are not of one height. */
  async *entries<K, T>(id: string, map: string): AsyncGenerator<[K, Json<T>]> {
    for (let from: string[] = []; ;) {
      const words = ["read", CELL_PREFIX + id, map, ...from, `--limit=${ENTRIES_A_READ + 1}`];
      const [{ value }] = await this.run<{ value: [K, Json<T>][] }>(...words);
      yield* value.slice(0, ENTRIES_A_READ);
      if (value.length <= ENTRIES_A_READ) return;
      from = [`--from=${toJson(value[ENTRIES_A_READ][0])}`];
    }
  }
}
