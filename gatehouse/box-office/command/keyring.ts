// Tells a sealing key that is missing from one that was erased, by the rules of `docs/build/login.md`. A read shows both alike.

import { existsSync } from "node:fs";
import { join } from "node:path";
import type { Tess } from "./tess.ts";

const DESTROYED_AT_ONCE = 1000;
/** A key whose id begins so shares a file with others. */
const PACKED = "6b657932";

/** A sealed field, as `tess read` shows it. */
export interface Field<T = unknown> {
  person?: string;
  value?: T;
  sealed?: string;
  /** Why its key cannot be read. */
  error?: string;
}

export function hasKeyFile(tess: Tess, id: string): boolean {
  return hasFile(tess, id.startsWith(PACKED) ? `${id.slice(0, -2)}00` : id);
}

function hasFile(tess: Tess, name: string): boolean {
  return existsSync(join(tess.options.dir, "sealing", name));
}

/** The ids of the fields' keys that are missing or damaged. */
export function lostKeys(tess: Tess, fields: (Field | null)[]): string[] {
  const isErased = (id: string): boolean => hasFile(tess, `${id}.erased`);
  return [...new Set(fields.flatMap((it) => it?.sealed?.slice(0, 32) ?? []))].filter((id) => !isErased(id));
}

export async function destroyKeys(tess: Tess, ids: string[]): Promise<void> {
  for (let at = 0; at < ids.length; at += DESTROYED_AT_ONCE)
    await tess.run(
      "sealing",
      "destroy",
      "--confirm",
      ...ids.slice(at, at + DESTROYED_AT_ONCE).map((id) => `--id=${id}`),
    );
}
