import { toHex } from "@tessellate/client";

/** Writes a cell's value as `tess` and the bridge take it. */
export function toJson(value: unknown): string {
  return JSON.stringify(value, (_, it) =>
    it instanceof Uint8Array ? toHex(it) : typeof it === "bigint" ? String(it) : it,
  );
}
