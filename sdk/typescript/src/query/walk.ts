// Fetches the first rows of a long range, many pages at a time. crates/client/src/walk.rs does the same, and says how.

import { compare, join } from "../bytes.ts";
import type { Entry } from "../witness.ts";
import { justAfter, type Directed, type Wanted } from "./rows.ts";

/** How many pages are asked for together. That doubles while they come quickly, and otherwise halves, as on a thin link. */
const [WINDOW_MIN, WINDOW_MAX, QUICK_MS] = [1, 32, 1000];
const NUMBER_BYTES = 16;

/** A range, with all its rows once they have come. */
export type Part = Directed & { rows?: Entry[] };
export type Fetch = (range: Directed) => Promise<{ rows: Entry[]; isWhole: boolean }>;

/** Yields adjoining parts of the range, in its direction, until they reach its limit. */
export async function* walk(
  { start, end, reverse, limit }: Wanted,
  fetch: Fetch,
): AsyncGenerator<Required<Part>> {
  let parts: Part[] = [{ start, end, reverse }];
  for (let window = 4; limit > 0 && parts.length > 0;) {
    const [asked, beganMs] = [parts.filter(({ rows }) => !rows).slice(0, window), performance.now()];
    const pages = new Map(await Promise.all(asked.map(async (it) => [it, await fetch(it)] as const)));
    const isQuick = performance.now() - beganMs < QUICK_MS;
    window = isQuick ? Math.min(2 * window, WINDOW_MAX) : Math.max(window >> 1, WINDOW_MIN);
    let wanted = limit;
    parts = parts.flatMap((part): Part[] => {
      const { rows = part.rows, isWhole = true } = pages.get(part) ?? {};
      wanted -= rows?.length ?? 0;
      if (isWhole) return [{ ...part, rows }];
      if (!rows?.length) return [part];
      const edge = reverse ? rows.at(-1)!.key : justAfter(rows.at(-1)!.key);
      const [done, rest] = split(part, edge);
      return [{ ...done, rows }, ...cut(rest, rows, Math.min(window - 1, (2 * wanted) / rows.length))];
    });
    while (limit > 0 && parts[0]?.rows) {
      limit -= parts[0].rows.length;
      yield parts.shift() as Required<Part>;
    }
  }
}

/** The part before the key and the part after it, in the range's direction. */
function split({ start, end, reverse }: Directed, key: Uint8Array): [Directed, Directed] {
  const [low, high] = [
    { start, end: key, reverse },
    { start: key, end, reverse },
  ];
  return reverse ? [high, low] : [low, high];
}

/** Cuts up to `count` parts off the range that follows the rows. Each spans a little less than they do. */
function cut(rest: Directed, rows: Entry[], count: number): Directed[] {
  const [first, last, parts] = [rows[0].key, rows.at(-1)!.key, [] as Directed[]];
  const kept = Math.max(0, last.findIndex((byte, at) => byte !== first[at]) - 8);
  const places = [...Array(NUMBER_BYTES).keys()];
  const number = (key: Uint8Array) =>
    places.reduce((sum, at) => (sum << 8n) + BigInt(key[kept + at] ?? 0), 0n);
  const stride = ((number(last) - number(first)) / 8n) * 7n;
  for (let at = number(last) + stride; parts.length < count && BigInt.asUintN(128, at) === at; at += stride) {
    const bytes = places.map((place) => Number((at >> BigInt(8 * (NUMBER_BYTES - 1 - place))) & 0xffn));
    const key = join(last.subarray(0, kept), bytes);
    if (compare(key, rest.start) <= 0 || compare(key, rest.end) >= 0) break;
    const [part, later] = split(rest, key);
    parts.push(part);
    rest = later;
  }
  return [...parts, rest];
}
