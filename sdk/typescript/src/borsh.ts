import { join, littleEndian } from "./bytes.ts";
import { Invalid } from "./errors.ts";

/** Reads Borsh from a stranger: every length is checked against the bytes that are really there. */
export class Reader {
  #at = 0;

  constructor(private readonly source: Uint8Array) {}

  /** Reads one value that must fill `bytes` exactly. */
  static whole<T>(bytes: Uint8Array, read: (reader: Reader) => T): T {
    const reader = new Reader(bytes);
    const value = read(reader);
    if (reader.left > 0) throw new Invalid(`${reader.left} bytes are left over`);
    return value;
  }

  get left(): number {
    return this.source.length - this.#at;
  }

  take(length: number): Uint8Array {
    if (length > this.left) throw new Invalid("the bytes end too soon");
    return this.source.subarray(this.#at, (this.#at += length));
  }

  integer(width: number): bigint {
    return this.take(width).reduceRight((value, byte) => (value << 8n) | BigInt(byte), 0n);
  }

  u8(): number {
    if (this.left < 1) throw new Invalid("the bytes end too soon");
    return this.source[this.#at++];
  }

  u16(): number {
    return this.u8() + this.u8() * 2 ** 8;
  }

  u32(): number {
    return this.u16() + this.u16() * 2 ** 16;
  }

  /** For heights, nonces and times, which stay below 2^53 until the year 2255. */
  u64(): number {
    return Number(this.integer(8));
  }

  bool(): boolean {
    return this.variant([false, true]);
  }

  bytes(): Uint8Array {
    return this.take(this.u32());
  }

  string(): string {
    return utf8(this.bytes());
  }

  list<T>(read: () => T): T[] {
    const count = this.u32();
    if (count > this.left) throw new Invalid("a list is longer than its bytes");
    return Array.from({ length: count }, read);
  }

  variant<const T>(variants: readonly T[]): T {
    const index = this.u8();
    if (index >= variants.length) throw new Invalid(`there is no variant ${index}`);
    return variants[index];
  }
}

export function utf8(bytes: Uint8Array): string {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    throw new Invalid("a string is not UTF-8");
  }
}

/** `bytes` or `string`: a length, then the contents. */
export function sized(contents: Uint8Array | string): Uint8Array {
  const bytes = join(contents);
  return join(littleEndian(bytes.length, 4), bytes);
}
