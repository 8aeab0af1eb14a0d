// What is known of one cell's store at one height, and what a run has used of that or has lacked. Keys are the cell's own.
// crates/execution/src/query/rows.rs does the same, and says why.

import { compare, equal, toHex } from "../bytes.ts";
import { under } from "../keys.ts";
import type { Entry, KeyRange } from "../witness.ts";

/** Of the keys and values that a query may need. */
export const ROW_BYTES_MAX = 64 * 2 ** 20;
const [GUESSES_MAX, FIRST_ROWS, GROWTH] = [256, 64, 8];
const SLASH = 0x2f;

export type Directed = KeyRange & { reverse: boolean };

/** A range to fetch. One page of it will do, once that has `least` rows. */
export type Wanted = Directed & { limit: number; least: number };

/** All the rows of a range. */
interface Segment extends KeyRange {
  rows: Entry[];
  /** The least range that has all that this run has learned of them. */
  used?: Directed;
  /** Whether this run has needed each *slot*: the gap before the first row, that row, the next gap, and so on. */
  needed: Uint8Array;
}

export class Rows {
  /** Of the keys and values. */
  bytes = 0;
  missed: Wanted[] = [];
  #guesses = 0;
  #neededBytes = 0;
  /** Whether rows have been dropped. Guesses have then been wasteful, so only a walk is given more than it lacks. */
  #hasDropped = false;
  /** By map, how many of its rows a run had used when one last reached on in it. */
  readonly #usedBefore = new Map<string, number>();
  /** By map, this run's guess for its rows. The search for one may pass thousands of segments without a row. */
  readonly #guessed = new Map<string, Uint8Array | undefined>();
  /** In order, and without overlaps. */
  #segments: Segment[] = [];
  /** Where this run has last found a row. */
  #cursor?: { segment: Segment; at: number };

  /** Takes in the first rows of a range, in its direction. */
  add({ start, end, reverse }: Directed, entries: Entry[], isWhole: boolean): void {
    const last = entries.at(-1)?.key;
    if (!isWhole && !last) return;
    if (!isWhole) [start, end] = reverse ? [last!, end] : [start, justAfter(last!)];
    const all = reverse ? entries.toReversed() : entries;
    for (let at = count(this.#segments, (it) => compare(it.end, start) <= 0); compare(start, end) < 0; at++) {
      const next = this.#segments.at(at);
      if (!next || compare(start, next.start) < 0) {
        const piece = { start, end: next ? min(next.start, end) : end };
        const rows = all.slice(...indices(all, piece));
        for (const { key, value } of rows) this.bytes += key.length + value.length;
        this.#segments.splice(at, 0, segmentOf(piece, rows));
      }
      start = this.#segments[at].end;
    }
  }

  /** If it holds more than a query may need, this drops all that the last run has not needed, and forgets what that has used. */
  makeRoom(): void {
    if (this.bytes <= ROW_BYTES_MAX) return;
    this.#segments = this.#segments.flatMap(neededParts);
    [this.bytes, this.#hasDropped, this.#cursor] = [this.#neededBytes, true, undefined];
  }

  /** What the last run has used, with room for that to have grown by another height. */
  get used(): Wanted[] {
    const all: (Directed & { least: number })[] = [];
    for (const segment of this.#segments) {
      const [used, last] = [segment.used, all.at(-1)];
      if (used && last && equal(last.end, used.start))
        [last.end, last.least] = [used.end, last.least + usedRows(segment)];
      else if (used) all.push({ ...used, least: usedRows(segment) });
    }
    // The bounds are copied, so that they do not keep their proofs in memory.
    return all.map(({ start, end, reverse, least }) => ({
      start: start.slice(),
      end: end.slice(),
      reverse,
      limit: FIRST_ROWS + 2 * least,
      least: Math.max(least, 1),
    }));
  }

  get hasGuessedEnough(): boolean {
    return this.#guesses >= GUESSES_MAX;
  }

  get needsTooMuch(): boolean {
    return this.#neededBytes > ROW_BYTES_MAX;
  }

  beginRun(): void {
    this.#guessed.clear();
    for (const segment of this.#segments) {
      segment.used = undefined;
      segment.needed.fill(0);
    }
    [this.missed, this.#guesses, this.#neededBytes, this.#cursor] = [[], 0, 0, undefined];
  }

  /** The guess for a map's row is any other of that map. */
  get(key: Uint8Array): Uint8Array | undefined {
    const guesses = this.#guesses;
    const found = this.seek(key, justAfter(key), false);
    const map = this.#guesses > guesses && mapOf(key);
    if (!map) return found?.value;
    const name = toHex(map.start);
    if (!this.#guessed.has(name)) this.#guessed.set(name, this.#firstValueIn(map));
    return this.#guessed.get(name);
  }

  #firstValueIn(map: KeyRange): Uint8Array | undefined {
    for (const { rows } of this.#segmentsIn(map)) {
      const [first, past] = indices(rows, map);
      if (first < past) return rows[first].value;
    }
    return undefined;
  }

  /** The guess is that the range has no more rows. */
  seek(start: Uint8Array, end: Uint8Array, reverse: boolean): Entry | undefined {
    const row = this.#step(start, end, reverse) ?? this.#search(start.slice(), end.slice(), reverse);
    if (row && this.#guesses === 0) {
      const [{ needed }, slot] = [this.#cursor!.segment, 2 * this.#cursor!.at + 1];
      if (!needed[slot]) this.#neededBytes += row.key.length + row.value.length;
      needed[slot] = needed[reverse ? slot + 1 : slot - 1] = 1;
    }
    return row;
  }

  /** The last row found or the one beside it, if that is the range's first. So a walk needs no search. */
  #step(start: Uint8Array, end: Uint8Array, reverse: boolean): Entry | undefined {
    const [cursor, step] = [this.#cursor, reverse ? -1 : 1];
    if (!cursor) return undefined;
    const { rows, used } = cursor.segment;
    const isPassed = (row?: Entry) =>
      row && (reverse ? compare(row.key, end) >= 0 : compare(row.key, start) < 0);
    const at = isPassed(rows[cursor.at]) ? cursor.at + step : cursor.at;
    const row: Entry | undefined = rows[at];
    if (!row || !isPassed(rows[at - step]) || compare(row.key, start) < 0 || compare(row.key, end) >= 0)
      return undefined;
    const [low, high] = reverse ? [row.key, end] : [start, row.key];
    if (compare(low, used!.start) < 0) used!.start = low.slice();
    if (compare(high, used!.end) > (reverse ? 0 : -1)) used!.end = reverse ? high.slice() : justAfter(high);
    cursor.at = at;
    return row;
  }

  /** The bounds must not change afterwards. */
  #search(start: Uint8Array, end: Uint8Array, reverse: boolean): Entry | undefined {
    while (compare(start, end) < 0) {
      const isPassed = (it: Segment) => (reverse ? compare(it.end, end) < 0 : compare(it.end, start) <= 0);
      const segment = this.#segments.at(count(this.#segments, isPassed));
      if (!segment || (reverse ? compare(segment.start, end) >= 0 : compare(segment.start, start) > 0))
        return void this.#miss({ start, end, reverse });
      const seen = { start: max(start, segment.start), end: min(end, segment.end), reverse };
      const at = count(segment.rows, ({ key }) => compare(key, reverse ? seen.end : seen.start) < 0);
      let found: Entry | undefined = segment.rows[reverse ? at - 1 : at];
      if (found && (reverse ? compare(found.key, seen.start) < 0 : compare(found.key, seen.end) >= 0))
        found = undefined;
      if (found && reverse) seen.start = found.key;
      else if (found) seen.end = justAfter(found.key);
      const used = (segment.used ??= seen);
      [used.start, used.end] = [min(used.start, seen.start), max(used.end, seen.end)];
      if (found) {
        this.#cursor = { segment, at: reverse ? at - 1 : at };
        return found;
      }
      if (this.#guesses === 0) segment.needed[2 * at] = 1;
      [start, end] = reverse ? [start, seen.start] : [seen.end, end];
    }
    return undefined;
  }

  /** A run's first miss in a map of which it has used some reaches on towards the map's end, and far if the last round has got it far. */
  #miss({ start, end, reverse }: Directed): void {
    this.#guesses++;
    const map = mapOf(start);
    let used = 0;
    const isNew = map && !this.missed.some((it) => equal(it.start.subarray(0, map.start.length), map.start));
    const adjoins = (it: Segment) => (reverse ? equal(it.start, end) : equal(it.end, start));
    if (isNew && (!this.#hasDropped || this.#segmentsIn(map).some(adjoins))) {
      for (const segment of this.#segmentsIn(map)) used += segment.used ? Math.max(usedRows(segment), 1) : 0;
      const gained = used - (this.#usedBefore.get(toHex(map.start)) ?? 0);
      this.#usedBefore.set(toHex(map.start), used);
      used = Math.min(used, Math.max(gained, 1) ** 2);
      if (used > 0) [start, end] = reverse ? [map.start, end] : [start, max(end, map.end)];
    }
    const isSame = (it: Wanted) => it.reverse === reverse && equal(it.start, start) && equal(it.end, end);
    if (!this.hasGuessedEnough && !this.missed.some(isSame))
      this.missed.push({ start, end, reverse, limit: FIRST_ROWS + GROWTH * used, least: Math.max(used, 1) });
  }

  #segmentsIn({ start, end }: KeyRange): Segment[] {
    const first = count(this.#segments, (it) => compare(it.end, start) <= 0);
    return this.#segments.slice(
      first,
      count(this.#segments, (it) => compare(it.start, end) < 0),
    );
  }
}

export function justAfter(key: Uint8Array): Uint8Array {
  const next = new Uint8Array(key.length + 1);
  next.set(key);
  return next;
}

function segmentOf(range: KeyRange, rows: Entry[]): Segment {
  return { ...range, rows, needed: new Uint8Array(2 * rows.length + 1) };
}

function neededParts(segment: Segment): Segment[] {
  const { start, end, rows, needed } = segment;
  if (!needed.includes(0)) return [segment];
  const startOf = (slot: number) => {
    if (slot === 0 || slot === needed.length) return (slot === 0 ? start : end).slice();
    return slot % 2 ? rows[slot >> 1].key.slice() : justAfter(rows[slot / 2 - 1].key);
  };
  // They are copied, so that they do not keep their proofs in memory.
  const copy = ({ key, value }: Entry) => ({ key: new Uint8Array(key), value: new Uint8Array(value) });
  const parts: Segment[] = [];
  for (let first = needed.indexOf(1), past; first >= 0; first = needed.indexOf(1, past)) {
    for (past = first; needed[past];) past++;
    const range = { start: startOf(first), end: startOf(past) };
    if (compare(range.start, range.end) < 0)
      parts.push(segmentOf(range, rows.slice(first >> 1, past >> 1).map(copy)));
  }
  return parts;
}

function mapOf(key: Uint8Array): KeyRange | undefined {
  return key.includes(SLASH) ? under(key.subarray(0, key.indexOf(SLASH) + 1)) : undefined;
}

function usedRows({ rows, used }: Segment): number {
  const [first, past] = indices(rows, used!);
  return past - first;
}

function indices(rows: Entry[], { start, end }: KeyRange): [number, number] {
  return [count(rows, ({ key }) => compare(key, start) < 0), count(rows, ({ key }) => compare(key, end) < 0)];
}

/** How many items `isBefore` holds of. They must be the first ones. */
function count<T>(items: T[], isBefore: (item: T) => boolean): number {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (isBefore(items[middle])) low = middle + 1;
    else high = middle;
  }
  return low;
}

function min(a: Uint8Array, b: Uint8Array): Uint8Array {
  return compare(a, b) <= 0 ? a : b;
}

function max(a: Uint8Array, b: Uint8Array): Uint8Array {
  return compare(a, b) >= 0 ? a : b;
}
