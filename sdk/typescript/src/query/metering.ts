// Rewrites a module so that a JavaScript engine runs it as a replica does: with a limit on its work, its stack and its memory, and with one NaN.
// Replicas have validated it, so it has only the instructions of docs/build/cell-reference.md.

import type { Reader } from "../borsh.ts";
import { join } from "../bytes.ts";
import { leb128, sectionsOf } from "../interface.ts";
import { CALL, CALL_INDIRECT, Frame, signaturesOf, STACK_BYTES } from "./frames.ts";

/** The names under which the rewritten module exports its memory, and the two `i64` that it counts down. */
export const [MEMORY, FUEL, STACK] = ["tess:memory", "tess:fuel", "tess:stack"];

const PAGES_MAX = 32;
const [CUSTOM, MEMORIES, GLOBALS, EXPORTS, CODE] = [0, 5, 6, 7, 10];
const [UNREACHABLE, BLOCK, LOOP, IF, END, SELECT, GET, SET] = [0, 2, 3, 4, 0x0b, 0x1b, 0x23, 0x24];
const [I32_CONST, I64_CONST, F32_CONST, F64_CONST, PREFIXED] = [0x41, 0x42, 0x43, 0x44, 0xfc];
const [I64_LT_S, F32_EQ, F64_EQ, I64_SUB, I64_SHR_U, I64_EXTEND_U] = [0x53, 0x5b, 0x61, 0x7d, 0x88, 0xad];
const [I64_ADD, MINUS_ONE] = [0x7c, 0x7f];
const [MEMORY_COPY, MEMORY_FILL, NO_RESULT] = [10, 11, 0x40];
const F32_NAN = [F32_CONST, 0, 0, 0xc0, 0x7f];
const F64_NAN = [F64_CONST, 0, 0, 0, 0, 0, 0, 0xf8, 0x7f];
/** The fuel and the stack, and then a place to put an `i32`, an `f32` and an `f64` aside. Each has its type, is mutable, and has a first value. */
const NEW_GLOBALS = [
  [0x7e, 1, I64_CONST, 0, END],
  [0x7e, 1, I64_CONST, 0, END],
  [0x7f, 1, I32_CONST, 0, END],
  [0x7d, 1, ...F32_NAN, END],
  [0x7c, 1, ...F64_NAN, END],
];

export function metered(wasm: Uint8Array): Uint8Array<ArrayBuffer> {
  const parts = [wasm.subarray(0, 8)];
  let fuel = 0;
  const rewritten = (id: number, section: Reader): Uint8Array => {
    if (id === MEMORIES) {
      const [, hasMax, min] = [leb128(section), section.u8(), leb128(section)];
      return join([1, 1], leb(min), leb(Math.min(hasMax ? leb128(section) : PAGES_MAX, PAGES_MAX)));
    }
    if (id === GLOBALS) {
      fuel = leb128(section);
      return join(leb(fuel + NEW_GLOBALS.length), section.take(section.left), ...NEW_GLOBALS);
    }
    if (id === EXPORTS) {
      const counters = [FUEL, STACK].map((name, i) => join([name.length], name, [3], leb(fuel + i)));
      const added = [join([MEMORY.length], MEMORY, [2, 0]), ...counters];
      return join(leb(leb128(section) + added.length), section.take(section.left), ...added);
    }
    if (id !== CODE) return section.take(section.left);
    const [signatures, count] = [signaturesOf(wasm), leb128(section)];
    const own = signatures.ofFunctions.slice(signatures.ofFunctions.length - count);
    const bodies = own.map((signature) => body(section, fuel, new Frame(signatures, signature)));
    return join(leb(bodies.length), ...bodies.flatMap((bytes) => [leb(bytes.length), bytes]));
  };
  for (const [id, section] of sectionsOf(wasm)) {
    if (id === CUSTOM) continue;
    const contents = rewritten(id, section);
    parts.push(join([id], leb(contents.length), contents));
  }
  return join(...parts);
}

/** A function, and each turn of a loop, first pays for all its instructions but those of the loops within it. */
function body(reader: Reader, fuel: number, frame: Frame): number[] {
  const out: number[] = [];
  const copyNumber = (): number => {
    for (let value = 0, scale = 1; ; scale *= 128) {
      out.push(reader.u8());
      value += (out.at(-1)! & 127) * scale;
      if (out.at(-1)! < 128) return value;
    }
  };
  const copyNumbers = (count: number): number[] => Array.from({ length: count }, copyNumber);
  const [counter, stack, i32, f32, f64] = NEW_GLOBALS.map((_, i) => leb(fuel + i));
  const pay = (...price: number[]): void => {
    out.push(GET, ...counter, ...price, I64_SUB, SET, ...counter);
    out.push(GET, ...counter, I64_CONST, 0, I64_LT_S, IF, NO_RESULT, UNREACHABLE, END);
  };
  /** Where the frame's size is to be written. It counts only around calls, so that no way out of the function needs changing. */
  const sizes: number[] = [];
  const countFrame = (operation: number): void => {
    sizes.push(out.push(GET, ...stack, I64_CONST));
    out.push(0, 0, 0, operation);
  };
  const writeAt = (at: number, value: number): void =>
    void ([out[at], out[at + 1], out[at + 2]] = [
      (value & 127) | 128,
      ((value >> 7) & 127) | 128,
      value >> 14,
    ]);
  const canonical = (aside: number[], nan: number[], equals: number): void =>
    void out.push(SET, ...aside, GET, ...aside, ...nan, GET, ...aside, GET, ...aside, equals, SELECT);
  /** For each open block, the count that its instructions are added to, and where their price is to be written. */
  const open: { at: number; instructions: number }[] = [];
  const beginPaid = (): void => {
    open.push({ at: out.length + counter.length + 2, instructions: 0 });
    pay(I64_CONST, 0, 0, 0);
  };

  leb128(reader);
  for (let groups = copyNumber(); groups > 0; groups--) frame.locals += copyNumbers(2)[0];
  countFrame(I64_LT_S);
  out.push(IF, NO_RESULT, I64_CONST, MINUS_ONE, SET, ...stack, UNREACHABLE, END);
  for (beginPaid(); open.length > 0;) {
    const [code, paid] = [reader.u8(), open.at(-1)!];
    const second = code === PREFIXED ? leb128(reader) : -1;
    if (second === MEMORY_COPY || second === MEMORY_FILL) {
      out.push(SET, ...i32);
      pay(GET, ...i32, I64_EXTEND_U, I64_CONST, 3, I64_SHR_U);
      out.push(GET, ...i32);
    }
    const isCall = code === CALL || code === CALL_INDIRECT;
    if (isCall) (countFrame(I64_SUB), out.push(SET, ...stack));
    out.push(code);
    paid.instructions++;
    if (code === PREFIXED) out.push(second);
    if (code === F32_CONST || code === F64_CONST) out.push(...reader.take(code === F32_CONST ? 4 : 8));
    const [first] = copyNumbers(code === 0x0e ? copyNumber() + 1 : numbersAfter(code, second));
    frame.note(code, code === PREFIXED ? second : first);
    if (isCall) (countFrame(I64_ADD), out.push(SET, ...stack));

    if (code === LOOP) beginPaid();
    else if (code === BLOCK || code === IF) open.push(paid);
    else if (code === END) {
      const { at, instructions } = open.pop()!;
      // A long loop runs few of its instructions in each turn. A function has at most 2^16, so this fits in three bytes.
      writeAt(at, 4 + (instructions >> 2));
    } else if ((code >= 0x8d && code <= 0x97) || code === 0xb6) canonical(f32, F32_NAN, F32_EQ);
    else if ((code >= 0x9b && code <= 0xa5) || code === 0xbb) canonical(f64, F64_NAN, F64_EQ);
  }
  // Any larger frame ends the run at the function's start.
  for (const at of sizes) writeAt(at, Math.min(frame.bytes, 2 * STACK_BYTES));
  return out;
}

/** How many immediates an instruction has, for all but `br_table`. A float's constant is no number of this kind. */
function numbersAfter(code: number, second: number): number {
  const isAccess = code >= 0x28 && code <= 0x3e;
  if (isAccess || code === 0x11 || second === MEMORY_COPY) return 2;
  const isOfVariable = code >= 0x20 && code <= 0x24;
  const hasOne = [BLOCK, LOOP, IF, 0x0c, 0x0d, 0x10, 0x3f, 0x40, I32_CONST, I64_CONST].includes(code);
  return Number(isOfVariable || hasOne || second === MEMORY_FILL);
}

function leb(value: number): number[] {
  return value < 128 ? [value] : [(value & 127) | 128, ...leb(value >>> 7)];
}
