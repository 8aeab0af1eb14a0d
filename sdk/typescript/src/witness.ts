// The verifier of docs/reference/proofs.md.

import { blake3 } from "@noble/hashes/blake3.js";
import { Reader } from "./borsh.ts";
import { compare, join, littleEndian } from "./bytes.ts";
import { Invalid } from "./errors.ts";

const KEY_BYTES_MAX = 320;
const BUCKET_BYTES_MAX = 1022;
const VALUE_BYTES_MAX = 1024 * 1024;
/** How long one witness may hold the thread at a time. */
const SLICE_MS = 30;
const [EMPTY, BRANCH, BUCKET, BLOB, WITHHELD, PRUNED] = [0, 1, 2, 3, 4, 5];
/** Its last bytes are set to a node's tag and position before each use. */
const HASH_KEY = join("tessellate trie 1", new Uint8Array(15));

export interface Entry {
  key: Uint8Array;
  value: Uint8Array;
}

/** `start` is in, `end` is out. */
export interface KeyRange {
  start: Uint8Array;
  end: Uint8Array;
}

/** All of a range's entries, or all that come before `resume`. In reverse, those that are left lie before `resume`. */
export interface Page {
  entries: Entry[];
  resume?: Uint8Array;
}

/** An entry, or a key whose value is withheld. */
type Shown = { key: Uint8Array; value?: Uint8Array };
/** The keys that agree with `anchor` before `position`, and have `side` there. */
type Gap = { position: number; side: number; anchor: Uint8Array };
type Item = Shown | Gap;
/** `anchor` is some key shown beneath the node, so a pruned one has none. */
type Node = { hash: Uint8Array; anchor?: Uint8Array };
/** A branch whose right side is still to be read. */
type OpenBranch = { position: number; firstItem: number; left?: Node };

/** The state trie with most of it pruned away. It means nothing until `root` is found to be a certified one. */
export class Witness {
  #root!: Uint8Array;
  readonly #items: Item[] = [];
  readonly #steps: Generator<void, void>;

  /** Reads all of it at once, unless it is only to be begun. */
  constructor(bytes: Uint8Array, isOnlyBegun = false) {
    this.#steps = this.#read(bytes);
    while (!isOnlyBegun && !this.#steps.next().done);
  }

  /** Lets timers and other messages run meanwhile, because a liar's witness can take seconds to hash. `onPause` may throw to end it. */
  static async read(bytes: Uint8Array, onPause = () => {}): Promise<Witness> {
    const witness = new Witness(bytes, true);
    for (let pauseAtMs = performance.now() + SLICE_MS; !witness.#steps.next().done;) {
      if (performance.now() < pauseAtMs) continue;
      await new Promise((wake) => setTimeout(wake));
      onPause();
      pauseAtMs = performance.now() + SLICE_MS;
    }
    return witness;
  }

  get root(): Uint8Array {
    return this.#root;
  }

  /** Every entry shown, which says nothing of what lies between them. */
  entries(): Entry[] {
    return this.#items.filter((item): item is Entry => "value" in item);
  }

  range({ start, end, reverse }: KeyRange & { reverse?: boolean }): Page {
    const entries: Entry[] = [];
    if (compare(start, end) >= 0) return { entries };
    if (reverse) return this.#rangeInReverse({ start, end });
    for (const item of this.#items) {
      if ("key" in item) {
        if (compare(item.key, start) < 0) continue;
        if (compare(item.key, end) >= 0) break;
        if (!item.value) return { entries, resume: item.key };
        entries.push({ key: item.key, value: item.value });
      } else if (compareGap(item, start) >= 0) {
        const first = firstOf(item);
        if (compare(first, end) >= 0) break;
        return { entries, resume: compare(first, start) > 0 ? first : start };
      }
    }
    return { entries };
  }

  #rangeInReverse({ start, end }: KeyRange): Page {
    const entries: Entry[] = [];
    for (const item of this.#items.toReversed()) {
      if (compare("key" in item ? item.key : firstOf(item), end) >= 0) continue;
      if (("key" in item ? compare(item.key, start) : compareGap(item, start)) < 0) break;
      if (!("key" in item && item.value)) return { entries, resume: entries.at(-1)?.key ?? end };
      entries.push({ key: item.key, value: item.value });
    }
    return { entries };
  }

  *#read(bytes: Uint8Array): Generator<void, void> {
    if (bytes.length === 1 && bytes[0] === EMPTY) {
      this.#root = nodeHash(EMPTY, 0, new Uint8Array());
      return;
    }
    const reader = new Reader(bytes);
    const top = yield* this.#tree(reader);
    if (reader.left > 0) throw new Invalid("bytes are left over after the witness");
    if (!top.anchor) throw new Invalid("the whole witness is pruned");
    this.#root = top.hash;
  }

  // With a stack of its own: a witness may be 2,880 branches deep, which is too much for JavaScript's.
  *#tree(reader: Reader): Generator<void, Node> {
    const open: OpenBranch[] = [];
    for (;;) {
      const tag = reader.u8();
      if (tag === BRANCH) {
        open.push({
          position: readPosition(reader, open.at(-1)?.position ?? -1),
          firstItem: this.#items.length,
        });
        continue;
      }
      let node = this.#leaf(tag, reader);
      while (open.at(-1)?.left) node = this.#close(open.pop() as Required<OpenBranch>, node);
      if (open.length === 0) return node;
      open.at(-1)!.left = node;
      yield;
    }
  }

  #leaf(tag: number, reader: Reader): Node {
    if (tag === BUCKET) return this.#bucket(reader);
    if (tag === PRUNED) return { hash: reader.take(32) };
    if (tag !== BLOB && tag !== WITHHELD) throw new Invalid(`a witness cannot have tag ${tag} here`);

    const key = reader.take(reader.u16());
    const value = tag === BLOB ? reader.bytes() : undefined;
    if (key.length > KEY_BYTES_MAX || (value?.length ?? 0) > VALUE_BYTES_MAX)
      throw new Invalid("a blob is too large");
    this.#items.push(value ? { key, value } : { key });
    return { hash: nodeHash(BLOB, 0, join(value ? blake3(value) : reader.take(32), key)), anchor: key };
  }

  #close({ position, firstItem, left }: Required<OpenBranch>, right: Node): Node {
    const anchor = left.anchor ?? right.anchor;
    if (!anchor) throw new Invalid("both sides of a branch are pruned");
    if (!left.anchor) this.#items.splice(firstItem, 0, { position, side: 0, anchor });
    if (!right.anchor) this.#items.push({ position, side: 1, anchor });
    return { hash: nodeHash(BRANCH, position, join(left.hash, right.hash)), anchor };
  }

  #bucket(reader: Reader): Node {
    const size = reader.u16();
    if (size < 1 || size > BUCKET_BYTES_MAX) throw new Invalid(`a bucket cannot have ${size} bytes`);
    const bytes = reader.take(size);
    let anchor;
    for (const entries = new Reader(bytes); entries.left > 0;) {
      const [keyLength, valueLength] = [entries.u16(), entries.u16()];
      anchor = entries.take(keyLength);
      this.#items.push({ key: anchor, value: entries.take(valueLength) });
    }
    const zeros = new Uint8Array(-(2 + size) & 63);
    return { hash: nodeHash(BUCKET, 0, join(littleEndian(size, 2), bytes, zeros)), anchor };
  }
}

function readPosition(reader: Reader, above: number): number {
  const position = reader.u16();
  if (position <= above || position % 16 > 8 || position >> 4 >= KEY_BYTES_MAX) {
    throw new Invalid(`a branch cannot be at position ${position}`);
  }
  return position;
}

function nodeHash(tag: number, position: number, input: Uint8Array): Uint8Array {
  HASH_KEY.set([tag, position & 0xff, position >> 8], HASH_KEY.length - 3);
  return blake3(input, { key: HASH_KEY });
}

/** A byte of a key with a ninth bit on top, which says that it exists. */
function nine(key: Uint8Array, index: number): number {
  return index < key.length ? 256 + key[index] : 0;
}

function mask(position: number): number {
  return 256 >> (position % 16);
}

/** The lowest position at which two keys differ. */
function parting(a: Uint8Array, b: Uint8Array): number {
  for (let i = 0; i < Math.max(a.length, b.length); i++) {
    const differing = nine(a, i) ^ nine(b, i);
    if (differing) return 16 * i + Math.clz32(differing) - Math.clz32(256);
  }
  return Infinity;
}

/** Negative if the gap is wholly before `key`, and zero if `key` is inside. */
function compareGap({ position, side, anchor }: Gap, key: Uint8Array): number {
  if (parting(anchor, key) < position) return compare(anchor, key);
  return side - (nine(key, position >> 4) & mask(position) ? 1 : 0);
}

function firstOf({ position, side, anchor }: Gap): Uint8Array {
  const last = (nine(anchor, position >> 4) & ~(2 * mask(position) - 1)) | (side * mask(position));
  return join(anchor.subarray(0, position >> 4), last ? [last & 0xff] : []);
}
