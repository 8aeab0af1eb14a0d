// Bug 145. A value keeps its meaning, or is refused.

import assert from "node:assert/strict";
import { test } from "node:test";
import { decode, encode, encodeKey, fromHex, generateTypes, toHex, type Type } from "../src/index.ts";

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
