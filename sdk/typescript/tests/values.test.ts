// Bug 145. A value keeps its meaning, or is refused.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Cell,
  Client,
  decode,
  encode,
  encodeKey,
  fromHex,
  generateTypes,
  interfaceOf,
  parseCell,
  toHex,
  type Type,
} from "../src/index.ts";
import { gateways } from "./make-believe.ts";

const UNIT: Type = { tuple: [] };

test("an option that is present is never taken for one that is absent", () => {
  const twice: Type = { option: { option: "u8" } };
  const named: Type = {
    option: {
      option: {
        enum: [
          ["Some", UNIT],
          ["Other", UNIT],
        ],
      },
    },
  };
  const alike: Type = { option: { option: { struct: [["Some", UNIT]] } } };
  const cases: [Type, string, unknown][] = [
    [{ option: UNIT }, "00", null],
    [{ option: UNIT }, "01", { Some: null }],
    [twice, "00", null],
    [twice, "0100", { Some: null }],
    [twice, "010107", 7],
    [{ option: twice }, "0100", { Some: null }],
    [{ option: twice }, "010100", { Some: { Some: null } }],
    [named, "010100", "Some"],
    [alike, "0100", { Some: null }],
    [alike, "0101", { Some: { Some: null } }],
  ];
  for (const [type, hex, value] of cases) {
    assert.deepEqual(decode(type, fromHex(hex)), value);
    assert.equal(toHex(encode(type, value)), hex);
  }
  const types = generateTypes("Limits", [{ kind: "value", name: "limit", value: twice }]);
  assert.match(types, /Present<number \| null> \| null/);
});

test("a value that does not fit its type is refused, and not changed", () => {
  const choice: Type = {
    enum: [
      ["A", { option: "u8" }],
      ["B", "u8"],
    ],
  };
  const cases: [Type, unknown][] = [
    ["f32", 1e40],
    ["f32", -1e40],
    ["string", "a\ud800"],
    ["string", "\udc00a"],
    [{ tuple: ["u8"] }, [1, 2]],
    [{ tuple: ["string", "string"] }, "NY"],
    [{ tuple: ["u8", "u8"] }, { length: 2, 0: 1, 1: 2 }],
    [{ struct: [["length", "u8"]] }, "NY"],
    [{ struct: [["length", "u8"]] }, [7]],
    [{ list: "string" }, Array(2)],
    [choice, "A"],
    [choice, { A: 1, B: 2 }],
    [{ option: UNIT }, undefined],
  ];
  for (const [type, value] of cases)
    assert.throws(() => encode(type, value), TypeError, JSON.stringify(type));
  assert.throws(() => encodeKey("string", "a\ud800"), TypeError);

  for (const [type, value] of [
    ["f32", Infinity],
    ["f32", 2 ** 127],
    ["string", "\u{1f3ab}"],
  ] as const)
    assert.equal(decode(type, encode(type, value)), value);
});

// Bug 188.
test("raw bytes that are not last are neither encoded nor decoded", () => {
  const [a, b] = [fromHex("aabb"), fromHex("ccddee")];
  for (const type of [{ tuple: ["raw", "raw"] }, { list: "raw" }, { array: ["raw", 2] }] as Type[]) {
    assert.throws(() => encode(type, [a, b]), /would take the bytes that follow it/);
    assert.throws(() => decode(type, fromHex("02000000aabbccddee")), /would take the bytes that follow it/);
  }
  assert.equal(toHex(encode({ tuple: ["u8", { option: "raw" }] }, [7, a])), "0701aabb");
});

// Bug 189.
test("a stored value that a module describes with two types is read as bytes", () => {
  const line = (value: string) => `${JSON.stringify({ kind: "value", name: "n", value })}\n`;
  const typesOf = (text: string) => {
    const wasm = Buffer.from(
      `\0asm\x01\0\0\0\0${String.fromCharCode(15 + text.length)}\x0etess.interface${text}`,
    );
    return interfaceOf(wasm).map((declared) => declared.kind === "value" && declared.value);
  };

  assert.deepEqual(typesOf(line("u64") + line("f64")), ["raw", "raw"]);
  assert.deepEqual(typesOf(line("u64") + line("u64")), ["u64", "u64"]);
});

/** Bug 247. */
test("a repeated key or member, or NaN, is refused before the call is signed", async (t) => {
  const { network, close } = await gateways(() => {});
  t.after(close);
  const set = (of: Type): Type => ({ struct: [["set of", { list: of }]] });
  const pairs: Type = { list: { tuple: ["u64", "string"] } };
  const map: Type = { struct: [["map of", pairs]] };
  const lists: Type = { list: { list: "u32" } };
  const call = (plain: Type, named: Type, it: unknown) => {
    const types = (of: Type) => ({ args: { struct: [["it", of]] } as Type, reply: UNIT, refusal: UNIT });
    const store = { getItem: () => null, setItem: () => assert.fail("it was signed") };
    const declared = { kind: "call", name: "take", ...types(plain), named: types(named) } as const;
    return new Cell(new Client(network, { store }), parseCell("0.1.1"), [declared], { isCurrent: true }).call(
      "take",
      { it },
    );
  };
  const entries = (...keys: (number | bigint)[]) => keys.map((key, i) => [key, "ab"[i % 2]]);

  await assert.rejects(call(pairs, map, entries(7, 8, 9, 7n)), /TypeError: it: the key 7 is given twice/);
  await assert.rejects(call({ list: "u8" }, set("u8"), Uint8Array.of(3, 4, 3)), /member 3 is given twice/);
  await assert.rejects(call(lists, set(set("u32")), JSON.parse("[[1,2],[2,1]]")), /member \{1,2\} is/);
  await assert.rejects(call(lists, { list: set("u32") }, [[1], [2, 2]]), /member 2 is/);
  await assert.rejects(call({ list: "f64" }, { list: "f64" }, [1, NaN]), /cannot decode NaN/);
  await assert.rejects(call(pairs, map, entries(9, 8, 7)), /it was signed/);
  await assert.rejects(call(lists, set({ list: "u32" }), JSON.parse("[[1,1,2],[2,1,1]]")), /it was signed/);
});
