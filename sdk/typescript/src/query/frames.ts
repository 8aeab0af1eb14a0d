// What a replica counts for a function's frame on the stack. crates/execution/src/sandbox/rewrite.rs does the same, and says why.

import { leb128, sectionsOf } from "../interface.ts";

/** What the frames of one run may add up to. */
export const STACK_BYTES = 256 << 10;
export const [CALL, CALL_INDIRECT] = [0x10, 0x11];

const [TYPES, IMPORTS, FUNCTIONS] = [1, 2, 3];
const [UNREACHABLE, BLOCK, LOOP, IF, ELSE, END, BR, BR_IF, BR_TABLE, RETURN] = [
  0, 2, 3, 4, 5, 11, 12, 13, 14, 15,
];
const [NO_RESULT, PREFIXED, FIRST_BULK] = [0x40, 0xfc, 8];
/** For each other instruction up to this code, how many operands it takes and how many it leaves. */
const EFFECTS = [
  [0x01, 0, 0], // nop
  [0x1a, 1, 0], // drop
  [0x1b, 3, 1], // select
  [0x20, 0, 1], // local.get
  [0x21, 1, 0], // local.set
  [0x22, 1, 1], // local.tee
  [0x23, 0, 1], // global.get
  [0x24, 1, 0], // global.set
  [0x35, 1, 1], // loads
  [0x3e, 2, 0], // stores
  [0x3f, 0, 1], // memory.size
  [0x40, 1, 1], // memory.grow
  [0x44, 0, 1], // constants
  // Numeric instructions come in runs that take one operand and two, in turn.
  ...[0x45, 0x4f, 0x50, 0x66, 0x69, 0x78, 0x7b, 0x8a, 0x91, 0x98, 0x9f, 0xa6, 0xc4].map((last, run) => [
    last,
    1 + (run % 2),
    1,
  ]),
];

/** How many parameters, and how many results. */
type Signature = [number, number];

export interface Signatures {
  ofTypes: Signature[];
  /** Those that the module imports come first. */
  ofFunctions: Signature[];
}

/** A cell imports only functions. */
export function signaturesOf(wasm: Uint8Array): Signatures {
  const [ofTypes, ofFunctions]: Signature[][] = [[], []];
  for (const [id, section] of sectionsOf(wasm)) {
    const skipList = () => section.take(leb128(section)).length;
    for (let left = [TYPES, IMPORTS, FUNCTIONS].includes(id) ? leb128(section) : 0; left > 0; left--) {
      if (id === IMPORTS) [skipList(), skipList()];
      if (id !== FUNCTIONS) section.u8();
      if (id === TYPES) ofTypes.push([skipList(), skipList()]);
      else ofFunctions.push(ofTypes[leb128(section)]);
    }
  }
  return { ofTypes, ofFunctions };
}

/** Follows the height of one function's operand stack, as a validator does. */
export class Frame {
  locals: number;
  #height = 0;
  #heightMax = 0;
  #calls = false;
  /** For each open block: the height at its start, its results, and the operands that a branch to it takes. */
  readonly #blocks: { base: number; results: number; label: number }[];

  constructor(
    private readonly signatures: Signatures,
    [parameters, results]: Signature,
  ) {
    [this.locals, this.#blocks] = [parameters, [{ base: 0, results, label: results }]];
  }

  /** A function that calls no other is not counted. */
  get bytes(): number {
    return this.#calls ? 128 + 8 * (this.locals + this.#heightMax) : 0;
  }

  /** `number` is the instruction's first immediate, or the second part of a prefixed code. */
  note(code: number, number: number): void {
    if (code === BLOCK || code === LOOP || code === IF) {
      const results = Number(number !== NO_RESULT);
      this.#apply(Number(code === IF), 0);
      this.#blocks.push({ base: this.#height, results, label: code === LOOP ? 0 : results });
    } else if (code === END) {
      this.#apply(Infinity, this.#blocks.at(-1)!.results);
      this.#blocks.pop();
    } else if ([UNREACHABLE, ELSE, BR, BR_TABLE, RETURN].includes(code)) this.#apply(Infinity, 0);
    else if (code === BR_IF) {
      const { label } = this.#blocks.at(-1 - number)!;
      this.#apply(1 + label, label);
    } else if (code === CALL || code === CALL_INDIRECT) {
      const [parameters, results] = this.signatures[code === CALL ? "ofFunctions" : "ofTypes"][number];
      this.#calls = true;
      this.#apply(parameters + Number(code === CALL_INDIRECT), results);
    } else if (code === PREFIXED) this.#apply(number < FIRST_BULK ? 1 : 3, Number(number < FIRST_BULK));
    else {
      const [, taken, left] = EFFECTS.find(([last]) => code <= last)!;
      this.#apply(taken, left);
    }
  }

  /** Code that cannot be reached may take operands that its block does not have. */
  #apply(taken: number, left: number): void {
    this.#height = Math.max(this.#blocks.at(-1)!.base, this.#height - taken) + left;
    this.#heightMax = Math.max(this.#heightMax, this.#height);
  }
}
