import assert from "node:assert/strict";
import { test } from "node:test";
import { p256 } from "@noble/curves/nist.js";
import { join } from "../src/bytes.ts";
import { encode, type Type } from "../src/interface.ts";
import { seal } from "../src/sealed.ts";

/** Bug 1204. */
test("an error leaves out a value of the wrong type", async () => {
  const isDiscreet = ({ message }: Error) => message.includes("string") && !message.includes("4111");
  await assert.rejects(seal(new Uint8Array(81), "string", 4111), isDiscreet);
});

/** Bug 4223. */
test("a sealed byte can be encoded, as any other sealed value", async () => {
  const key = join(new Uint8Array(16), p256.getPublicKey(p256.utils.randomSecretKey(), false));
  const type: Type = {
    struct: [
      ["sealed", { list: "u8" }],
      ["of", { array: ["u8", 0] }],
    ],
  };
  const value = await seal(key, "u8", 41);

  assert.deepEqual(encode(type, value).subarray(4), value.sealed);
});
