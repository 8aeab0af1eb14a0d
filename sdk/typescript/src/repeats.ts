// A cell keeps only one of a map's equal keys, or of a set's equal members, and says nothing. So they are refused before signing.

import { decode, type Type } from "./interface.ts";

/** Throws a `TypeError` if the encoded value has such a repeat. Only a `named` type tells sets and maps from lists. */
export function refuseRepeats(named: Type, bytes: Uint8Array): void {
  canonicalText(decode(named, bytes), []);
}

/** Text that is the same for equal values of one type, in whatever order their sets and maps were given. */
function canonicalText(value: unknown, path: string[]): string {
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value !== "object" || value === null) return String(value);
  const inner = (item: unknown): string => canonicalText(item, path);
  if (Array.isArray(value) || value instanceof Uint8Array) return `[${Array.from(value, inner)}]`;
  const fields = Object.entries(value).map(([name, content]) => {
    if (name !== "set of" && name !== "map of") return `${name}:${canonicalText(content, [...path, name])}`;
    const [noun, items] = [name === "set of" ? "member" : "key", new Map<string, string>()];
    for (const item of content) {
      const texts = (noun === "key" ? item : [item]).map(inner);
      if (items.has(texts[0]))
        throw new TypeError(`${path.join(".")}: the ${noun} ${texts[0]} is given twice`);
      items.set(texts[0], texts.join(":"));
    }
    return [...items.values()].sort().join();
  });
  return `{${fields}}`;
}
