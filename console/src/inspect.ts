// A cell's state and logs, proved, and read through the interface in its own module.

import {
  cellName,
  decode,
  decodeKey,
  interfaceOf,
  readModule,
  keys,
  only,
  Reader,
  toHex,
  under,
  type CellId,
  type Client,
  type Declaration,
  type Entry,
  type Stamp,
} from "@tessellate/client";

const ENTRIES_SHOWN = 200;
const VALUE_CHARACTERS_SHOWN = 400;
/** As for a watch, under rule `fresh.silence`. */
const STALE_AFTER_MS = 5000;

export interface Inspection {
  stamp: Stamp;
  /** From this time on the monotonic clock, it must not be shown as the present state. */
  staleFromMs: number;
  seq: number;
  module: string;
  entries: { key: string; value: string }[];
  /** Whether the store has more than is shown. */
  isCutShort: boolean;
  logs: { height: number; text: string }[];
}

const interfaces = new Map<string, Declaration[]>();

export async function inspect(client: Client, cell: CellId): Promise<Inspection> {
  const ranges = [only(keys.row(cell)), under(keys.logs(cell)), under(keys.stored(cell))];
  const { stamp, isStale, pages } = await client.read(cell.subnet, ranges);
  const staleFromMs = isStale ? 0 : performance.now() + STALE_AFTER_MS;
  const [[row], logs, stored] = pages.map((page) => page.entries);
  if (!row) throw new Error(`there is no cell ${cellName(cell)}, as proved at height ${stamp.height}`);

  const reader = new Reader(row.value);
  const [seq, module] = [reader.u64(), reader.take(32)];
  if (!interfaces.has(toHex(module))) {
    const wasm = await readModule(client, cell, module);
    interfaces.set(toHex(module), wasm ? interfaceOf(wasm) : []);
  }
  const own = stored.map(({ key, value }) => ({ key: key.subarray(keys.stored(cell).length), value }));
  return {
    stamp,
    staleFromMs,
    seq,
    module: toHex(module),
    entries: own.slice(0, ENTRIES_SHOWN).map((entry) => describe(interfaces.get(toHex(module))!, entry)),
    isCutShort: own.length > ENTRIES_SHOWN || pages[2].resume !== undefined,
    logs: logs.map(({ value }) => {
      const line = new Reader(value);
      const [height, _seq, text] = [line.u64(), line.u64(), line.string()];
      return { height, text };
    }),
  };
}

function describe(declarations: Declaration[], { key, value }: Entry): { key: string; value: string } {
  const text = String.fromCharCode(...key);
  try {
    for (const declared of declarations) {
      if (declared.kind === "value" && text === declared.name)
        return { key: text, value: show(decode(declared.value, value)) };
      if (declared.kind === "map" && text.startsWith(`${declared.name}/`)) {
        const within = decodeKey(declared.key, key.subarray(declared.name.length + 1));
        return { key: `${declared.name}/${show(within)}`, value: show(decode(declared.value, value)) };
      }
    }
  } catch {
    // A cell is free to store what its interface does not describe. Such an entry is shown in hex.
  }
  return { key: /^[ -~]+$/.test(text) ? text : toHex(key), value: show(value) };
}

function show(value: unknown): string {
  const text = write(value);
  return text.length > VALUE_CHARACTERS_SHOWN ? `${text.slice(0, VALUE_CHARACTERS_SHOWN)}…` : text;
}

function write(value: unknown): string {
  if (value instanceof Uint8Array) return toHex(value);
  if (Array.isArray(value)) return `[${value.map(write).join(", ")}]`;
  if (typeof value !== "object" || value === null)
    return typeof value === "string" ? JSON.stringify(value) : String(value);
  return `{ ${Object.entries(value)
    .map(([name, field]) => `${name}: ${write(field)}`)
    .join(", ")} }`;
}
