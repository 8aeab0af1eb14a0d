import assert from "node:assert/strict";
import { test } from "node:test";
import { newSecretKey, passIssuer } from "../src/index.ts";

/** Bug 860. */
test("a time that a pass cannot hold is refused", async () => {
  const issue = await passIssuer(newSecretKey(), { network: { id: "01".repeat(8) }, tenant: 1 });
  const caller = new Uint8Array(32);

  await assert.rejects(issue(caller, { fromMs: 0, untilMs: 2 ** 64 / 1000 }), RangeError);
  await assert.rejects(issue(caller, { fromMs: -1, untilMs: 1 }), RangeError);
  assert.equal((await issue(caller, { fromMs: 0, untilMs: Number.MAX_SAFE_INTEGER })).length, 80);
});
