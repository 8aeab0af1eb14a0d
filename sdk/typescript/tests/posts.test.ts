import assert from "node:assert/strict";
import { test } from "node:test";
import { parsePost } from "../src/index.ts";

// Bug 860.
test("a post's large integers keep every digit, and all else is as JSON.parse gives it", () => {
  const large = ["9007199254740992", "9007199254740993", "18446744073709551615", "-9223372036854775808"];
  const others = String.raw`[9007199254740991,-5,1e+21,12345678901234567890.0,0.12345678901234567,"a\"18446744073709551615\\",{"18446744073709551615":null}]`;

  const { id, value } = parsePost(`{"id":"7","value":[[${large}],${others}]}`);

  assert.deepEqual([id, value], ["7", [large, JSON.parse(others)]]);
});
