// The description that a cell's module carries (docs/build/cell-reference.md), and the encodings that it implies.

import { blake3 } from "@noble/hashes/blake3.js";
import { Reader, sized, utf8 } from "./borsh.ts";
import { bigEndian, join, littleEndian, toHex } from "./bytes.ts";

export type Type =
  | string
  | { option: Type }
  | { list: Type }
  | { array: [Type, number] }
  | { tuple: Type[] }
  | { struct: [string, Type][] }
  | { enum: [string, Type][] };

/** What is present in an `Option<T>`, where `T` can itself be `null`. */
export type Present<T> = Exclude<T, null> | { Some: T };

/** `named` has the same types again with their names, if the module gives them. They tell apart types that are encoded alike. */
type Declared<Kind, Types> = { kind: Kind; name: string; named?: Types } & Types;

export type Declaration =
  | Declared<"call", { args: Type; reply: Type; refusal: Type }>
  | Declared<"value", { value: Type }>
  | Declared<"map", { key: Type; value: Type }>;

export type Method = Extract<Declaration, { kind: "call" }>;
export type Part = "args" | "reply" | "refusal";

/** What a client can use of a module: its calls, and what it stores. */
export function interfaceOf(wasm: Uint8Array): Declaration[] {
  const named = new Map<string, object>();
  for (const { kind, name, ...types } of withoutAmbiguity(declaredIn(wasm, "tess.named")).reverse())
    named.set(`${kind} ${name}`, types);
  const usable = withoutAmbiguity(declaredIn(wasm, "tess.interface")).map((declared) => {
    const types = named.get(`${declared.kind} ${declared.name}`);
    return types ? ({ ...declared, named: types } as Declaration) : declared;
  });
  // The linker chooses the order, and may choose another next time.
  return usable.sort((a, b) => (`${a.kind} ${a.name}` < `${b.kind} ${b.name}` ? -1 : 1));
}

/** The names of the calls that only read. */
export function queriesOf(wasm: Uint8Array): string[] {
  return linesIn(wasm, "tess.queries").map(({ name }) => name);
}

function declaredIn(wasm: Uint8Array, name: string): Declaration[] {
  return linesIn(wasm, name).filter(({ kind }) => ["call", "value", "map"].includes(kind));
}

function linesIn(wasm: Uint8Array, name: string): Declaration[] {
  let text = "";
  for (const [id, section] of sectionsOf(wasm))
    if (id === 0 && utf8(section.take(leb128(section))) === name) text += utf8(section.take(section.left));
  const lines = text.split("\n").filter((line) => line.trim());
  return lines.map((line): Declaration => JSON.parse(line));
}

/** Each section's id and contents. */
export function* sectionsOf(wasm: Uint8Array): Generator<[number, Reader]> {
  for (const reader = new Reader(wasm.subarray(8)); reader.left > 0;)
    yield [reader.u8(), new Reader(reader.take(leb128(reader)))];
}

/** A value or a map that is described twice, with different types, is described as bytes. Nothing says which of them the store has. */
function withoutAmbiguity(declared: Declaration[]): Declaration[] {
  const texts = new Map<string, Set<string>>();
  const textsOf = ({ kind, name }: Declaration) => {
    if (!texts.has(`${kind} ${name}`)) texts.set(`${kind} ${name}`, new Set());
    return texts.get(`${kind} ${name}`)!;
  };
  for (const each of declared) textsOf(each).add(JSON.stringify(each));
  return declared.map((each) => {
    if (each.kind === "call" || textsOf(each).size === 1) return each;
    return each.kind === "map" ? { ...each, key: "raw", value: "raw" } : { ...each, value: "raw" };
  });
}

/** The name by which programs know it: `orders`, for a map that is stored as `orders@2`. */
export function plainName({ kind, name }: Declaration): string {
  return kind === "map" ? name.replace(/@\d+$/, "") : name;
}

export const DIGEST_BYTES = 8;

const HALF = DIGEST_BYTES / 2;

/** Names a type in a call or an outcome. The second half is of its names, or zeros if those are not known. */
export function digestOf(type: Type, named?: Type): Uint8Array {
  const half = (of: Type) => blake3(join(JSON.stringify(of).replaceAll(" ", ""))).slice(0, HALF);
  return join(half(type), named ? half(named) : new Uint8Array(HALF));
}

/** Names are compared only if both the method and the digest have them. */
export function hasDigest(method: Method, part: Part, digest: Uint8Array): boolean {
  const hasNames = method.named && digest.subarray(HALF).some((byte) => byte !== 0);
  const compared = (of: Uint8Array) => toHex(hasNames ? of : of.subarray(0, HALF));
  return compared(digestOf(method[part], method.named?.[part])) === compared(digest);
}

export function leb128(reader: Reader): number {
  for (let value = 0, scale = 1; ; scale *= 128) {
    const byte = reader.u8();
    value += (byte & 127) * scale;
    if (byte < 128) return value;
  }
}

export function integerOf(type: string): { signed: boolean; width: number } | undefined {
  const match = /^([ui])(8|16|32|64|128)$/.exec(type);
  return match ? { signed: match[1] === "i", width: Number(match[2]) / 8 } : undefined;
}

/** A variant with nothing in it is written as its name alone. */
export function isUnit(type: Type): boolean {
  return typeof type === "object" && "tuple" in type && type.tuple.length === 0;
}

/** Whether `null` is one of its values, so that an option of it needs another way to say "present". */
export function isNullable(type: Type): boolean {
  return isUnit(type) || (typeof type === "object" && "option" in type);
}

function isSome(value: any): boolean {
  return typeof value === "object" && value !== null && "Some" in value && Object.keys(value).length === 1;
}

function isRecord(value: unknown): boolean {
  return typeof value === "object" && value !== null && !Array.isArray(value) && !ArrayBuffer.isView(value);
}

/** Borsh. A value that does not fit its type is refused before anything is signed. */
export function encode(type: Type, value: unknown): Uint8Array {
  checkRaw(type);
  return write(type, value, false);
}

/** A map's key, written so that bytes sort as keys do. */
export function encodeKey(type: Type, value: unknown): Uint8Array {
  return write(type, value, true);
}

/** As `encodeKey`, but of a tuple or a struct it takes only the first members too. */
export function encodeLeading(type: Type, value: unknown): Uint8Array {
  if (typeof type === "string" || typeof value !== "object" || value === null) return encodeKey(type, value);
  const given = Object.entries(value).filter(([, member]) => member !== undefined);
  if ("tuple" in type && Array.isArray(value) && value.length === given.length)
    return value.length === 0 ? join() : encodeKey({ tuple: type.tuple.slice(0, value.length) }, value);
  if (!("struct" in type) || !isRecord(value)) return encodeKey(type, value);
  const struct = type.struct.slice(0, given.length);
  if (!given.every(([name]) => struct.some(([field]) => field === name)))
    throw new TypeError(`${given.map(([name]) => name)} are not the first fields of ${JSON.stringify(type)}`);
  return encodeKey({ struct }, value);
}

/** The value shares no memory with `bytes`. */
export function decode(type: Type, bytes: Uint8Array): unknown {
  checkRaw(type);
  return Reader.whole(new Uint8Array(bytes), (reader) => read(type, reader, false));
}

export function decodeKey(type: Type, bytes: Uint8Array): unknown {
  return Reader.whole(bytes, (reader) => read(type, reader, true));
}

/** Throws if bytes can follow a `raw`, which would take them for its own. An SDK before version 9 allowed that. */
function checkRaw(type: Type, isLast = true): void {
  const inARow = (members: Type[]) =>
    members.forEach((member, i) => checkRaw(member, isLast && i === members.length - 1));
  if (typeof type === "string") {
    if (type === "raw" && !isLast) throw new TypeError("a raw would take the bytes that follow it");
  } else if ("option" in type) checkRaw(type.option, isLast);
  else if ("struct" in type) inARow(type.struct.map(([, field]) => field));
  else if ("tuple" in type) inARow(type.tuple);
  else if ("enum" in type) type.enum.forEach(([, variant]) => checkRaw(variant, isLast));
  else if ("list" in type) checkRaw(type.list, false);
  else checkRaw(type.array[0], isLast && type.array[1] <= 1);
}

function write(type: Type, value: any, asKey: boolean): Uint8Array {
  const expect = (fits: boolean) => {
    if (!fits) throw new TypeError(`${String(value)} is not a value of the type ${JSON.stringify(type)}`);
  };
  const inner = (type: Type, value: unknown) => write(type, value, asKey);

  if (typeof type === "string") {
    const integer = integerOf(type);
    if (integer) {
      const bits = 8 * integer.width;
      expect(typeof value === "bigint" || Number.isSafeInteger(value));
      expect((integer.signed ? BigInt.asIntN : BigInt.asUintN)(bits, BigInt(value)) === BigInt(value));
      if (!asKey) return littleEndian(value, integer.width);
      return bigEndian(BigInt(value) + (integer.signed ? 1n << BigInt(bits - 1) : 0n), integer.width);
    }
    if (Number.isNaN(value)) throw new TypeError("a cell cannot decode NaN");
    if (type === "raw") expect(value instanceof Uint8Array);
    else expect(typeof value === ({ bool: "boolean", string: "string" }[type] ?? "number"));
    if (type === "raw") return value;
    if (type === "bool") return join([Number(value)]);
    if (type === "string") return asKey ? escaped(join(value)) : sized(value);
    expect(
      type === "f64" || (type === "f32" && Number.isFinite(Math.fround(value)) === Number.isFinite(value)),
    );
    return new Uint8Array((type === "f32" ? Float32Array : Float64Array).of(value).buffer);
  }
  if ("option" in type) {
    if (value === null) return join([0]);
    // Otherwise a field that was left out would pass for `Some(())`.
    expect(value !== undefined);
    return join([1], inner(type.option, isNullable(type.option) && isSome(value) ? value.Some : value));
  }
  if ("struct" in type) {
    // Text and lists have a `length` too.
    expect(type.struct.length === 0 || isRecord(value));
    return join(...type.struct.map(([name, field]) => inner(field, value[name])));
  }
  if ("tuple" in type) {
    expect(isUnit(type) || (Array.isArray(value) && value.length === type.tuple.length));
    return join(...type.tuple.map((member, i) => inner(member, value[i])));
  }
  if ("enum" in type) {
    const [name, contents] =
      typeof value === "string" ? [value, null] : (Object.entries(value ?? {})[0] ?? []);
    const index = type.enum.findIndex(([variant]) => variant === name);
    expect(index >= 0);
    expect(typeof value === "string" ? isUnit(type.enum[index][1]) : Object.keys(value).length === 1);
    return join([index], inner(type.enum[index][1], contents));
  }
  const [element, length] = "list" in type ? [type.list] : type.array;
  // A sealed value names its type by an array of none, which is `[]` whatever that type is.
  if (length === 0 && Array.isArray(value) && value.length === 0) return join();
  expect(element === "u8" ? value instanceof Uint8Array : Array.isArray(value));
  expect(length === undefined || value.length === length);
  const elements = element === "u8" ? value : join(...Array.from(value, (each) => inner(element, each)));
  if (length !== undefined) return elements;
  return asKey ? escaped(elements) : join(littleEndian(value.length, 4), elements);
}

function read(type: Type, reader: Reader, asKey: boolean): unknown {
  const inner = (type: Type) => read(type, reader, asKey);

  if (typeof type === "string") {
    const integer = integerOf(type);
    if (integer) {
      const bits = 8 * integer.width;
      const digits = asKey ? new Reader(join(reader.take(integer.width)).reverse()) : reader;
      let value = digits.integer(integer.width);
      if (integer.signed) value = asKey ? value - (1n << BigInt(bits - 1)) : BigInt.asIntN(bits, value);
      return integer.width > 4 ? value : Number(value);
    }
    if (type === "raw") return reader.take(reader.left);
    if (type === "bool") return reader.bool();
    if (type === "string") return asKey ? utf8(unescaped(reader)) : reader.string();
    if (type === "f32") return new Float32Array(join(reader.take(4)).buffer)[0];
    if (type === "f64") return new Float64Array(join(reader.take(8)).buffer)[0];
    throw new TypeError(`there is no type ${type}`);
  }
  if ("option" in type) {
    if (!reader.bool()) return null;
    // A value that is present is wrapped only if it would otherwise be taken for an absent or a wrapped one.
    const value = inner(type.option);
    return isNullable(type.option) && (value === null || isSome(value)) ? { Some: value } : value;
  }
  if ("struct" in type) return Object.fromEntries(type.struct.map(([name, field]) => [name, inner(field)]));
  if ("tuple" in type) return isUnit(type) ? null : type.tuple.map(inner);
  if ("enum" in type) {
    const [name, contents] = reader.variant(type.enum);
    return isUnit(contents) ? name : { [name]: inner(contents) };
  }
  if ("list" in type) {
    if (type.list !== "u8") return reader.list(() => inner(type.list));
    return asKey ? unescaped(reader) : reader.bytes();
  }
  const [element, length] = type.array;
  return element === "u8" ? reader.take(length) : Array.from({ length }, () => inner(element));
}

function escaped(bytes: Uint8Array): Uint8Array {
  return join(
    [...bytes].flatMap((byte) => (byte === 0 ? [0, 0xff] : [byte])),
    [0, 0],
  );
}

function unescaped(reader: Reader): Uint8Array {
  for (const bytes: number[] = []; ;) {
    const byte = reader.u8();
    if (byte === 0 && reader.u8() === 0) return join(bytes);
    bytes.push(byte);
  }
}
