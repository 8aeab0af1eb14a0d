// A gate's signal, frame by frame, on a clock that the test sets.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Turnstile } from "../pages/turnstile.ts";
import { writeCode } from "../shared/codes.ts";

for (const name of ["sessionStorage", "navigator"])
  Object.defineProperty(globalThis, name, { value: { getItem() {}, setItem() {} } });

const [A, B, C] = [0, 1, 2].map((ticket) =>
  writeCode({ buyer: 1, number: 0, ticket, secret: new Uint8Array(16) }),
);

function openGate(context: TestContext) {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const unanswered: (() => void)[] = [];
  const session = {
    leftCalls: () => [],
    call: () => new Promise((resolve) => unanswered.push(() => resolve({ kind: "replied", reply: [0, 0] }))),
  };
  const turnstile = new Turnstile(
    session as never,
    () => ({ sections: new Map() }) as never,
    () => {},
  );
  const answer = async () => {
    for (const reply of unanswered.splice(0)) reply();
    await setImmediate();
    return turnstile.signal.headline;
  };
  const see = (code?: string) => ((nowMs += 200), turnstile.sawInCamera(code));
  return { turnstile, see, answer, show: (code: string) => (see(code), answer()) };
}

// Bug 3035.
test("a code that comes back after another never sees an admission", async (context) => {
  const { turnstile, show } = openGate(context);
  const headlines = [];
  for (const code of [A, A, B, A, B]) headlines.push(await show(code));

  assert.deepEqual(headlines, ["Admit", "Admit", "Admit", "Scanned already", "Scanned already"]);
  assert.deepEqual(
    turnstile.earlier.map((it) => [it.text, it.signal.state]),
    [
      [B, "admit"],
      [A, "admit"],
    ],
  );
  assert.equal(await show(C), "Admit");
  assert.equal(turnstile.admitted, 3);
});

test("nor one that arrives later, for a code that was typed", async (context) => {
  const { turnstile, see, show, answer } = openGate(context);
  await show(A);
  turnstile.check(B);
  see(A);

  assert.equal(await answer(), "Scanned already");
  assert.equal(turnstile.earlier[0].signal.state, "admit");
});

// Bug 3035. Frames are 200 ms apart, and an admission shows for 3 s.
test("a code that has left the camera's view never sees its admission again", async (context) => {
  for (const emptyFrames of [1, 2, 5, 13]) {
    const { turnstile, see, show } = openGate(context);
    assert.equal(await show(A), "Admit");
    for (let frame = 0; frame < emptyFrames; frame++) see();

    assert.equal(await show(A), "Scanned already");
    assert.equal(turnstile.admitted, 1);
  }
});

test("nor does the copy of one that was typed", async (context) => {
  const { turnstile, show, answer } = openGate(context);
  turnstile.check(A);
  assert.equal(await answer(), "Admit");

  assert.equal(await show(A), "Scanned already");
});

test("a frame that could not be read, or a code that is lowered while it waits, costs no admission", async (context) => {
  const { turnstile, see, show, answer } = openGate(context);
  for (const code of [A, undefined, undefined, undefined, A]) see(code);
  assert.equal(await answer(), "Admit");

  turnstile.sawInCamera(undefined);

  assert.equal(await show(A), "Admit");
});

// What is left of bug 3035.
test("open bug: a copy that replaces its original within 0.4 s sees the original's admission", async (context) => {
  const { turnstile, show } = openGate(context);
  assert.equal(await show(A), "Admit");

  turnstile.sawInCamera(undefined);

  assert.equal(await show(A), "Admit", "the bug is gone, so turn this assertion round");
});
