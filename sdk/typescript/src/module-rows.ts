// Reading a deployed module, which takes several rows if it is large.

import { blake3 } from "@noble/hashes/blake3.js";
import { equal, join } from "./bytes.ts";
import type { Client, WaitOptions } from "./client.ts";
import { keys, only } from "./keys.ts";
import type { CellId } from "./network.ts";

/** Each row but the last is full. */
const [ROW_BYTES, ROWS_MAX] = [768 * 1024, 4];

/** The WebAssembly that the cell's tenant has deployed under that hash, unless it has deleted it. */
export async function readModule(
  client: Client,
  { subnet, tenant }: CellId,
  module: Uint8Array,
  { signal }: WaitOptions = {},
): Promise<Uint8Array | undefined> {
  const read = async (row: number) => {
    const key = join(keys.module(tenant, module), row > 0 ? [row] : []);
    const { pages } = await client.read(subnet, [only(key)], {
      signal,
      at: "anyAge",
      needs: "nothing",
      isImmutable: true,
    });
    return pages[0].entries.at(0)?.value;
  };
  const rows = [await read(0)];
  if (rows[0]?.length !== ROW_BYTES) return rows[0];
  while (rows.length < ROWS_MAX && rows.at(-1)?.length === ROW_BYTES) rows.push(await read(rows.length));
  const wasm = join(...rows.map((row) => row ?? []));
  // It may have been deleted between two rows.
  return equal(blake3(wasm), module) ? wasm : undefined;
}
