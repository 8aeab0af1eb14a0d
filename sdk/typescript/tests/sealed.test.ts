import assert from "node:assert/strict";
import { test } from "node:test";
import { seal } from "../src/sealed.ts";

/** Bug 1204. */
test("an error leaves out a value of the wrong type", async () => {
  const isDiscreet = ({ message }: Error) => message.includes("string") && !message.includes("4111");
  await assert.rejects(seal(new Uint8Array(81), "string", 4111), isDiscreet);
});
