import { concatBytes } from "@noble/hashes/utils.js";

export { bytesToHex as toHex, hexToBytes as fromHex } from "@noble/hashes/utils.js";

/** Joins bytes. Text stands for its UTF-8, with no length. */
export function join(...parts: (Uint8Array | number[] | string)[]): Uint8Array<ArrayBuffer> {
  const bytes = parts.map((part) =>
    typeof part === "string" ? utf8Of(part) : Array.isArray(part) ? Uint8Array.from(part) : part,
  );
  return concatBytes(...bytes) as Uint8Array<ArrayBuffer>;
}

/** `TextEncoder` alone would put U+FFFD in place of half a surrogate pair. */
function utf8Of(text: string): Uint8Array {
  if (/\p{Surrogate}/u.test(text)) throw new TypeError(`${JSON.stringify(text)} has half a surrogate pair`);
  return new TextEncoder().encode(text);
}

/** Negative if `a` sorts first, as strings of bytes do. */
export function compare(a: Uint8Array, b: Uint8Array): number {
  for (let i = 0; i < a.length && i < b.length; i++) {
    if (a[i] !== b[i]) return a[i] - b[i];
  }
  return a.length - b.length;
}

export function equal(a: Uint8Array, b: Uint8Array): boolean {
  return compare(a, b) === 0;
}

/** The low `width` bytes of `value` in two's complement, lowest first. */
export function littleEndian(value: number | bigint, width: number): Uint8Array {
  const bytes = new Uint8Array(width);
  for (let at = 0, rest = BigInt(value); at < width && rest !== 0n; rest >>= 8n)
    bytes[at++] = Number(rest & 0xffn);
  return bytes;
}

export function bigEndian(value: number | bigint, width: number): Uint8Array {
  return littleEndian(value, width).reverse();
}
