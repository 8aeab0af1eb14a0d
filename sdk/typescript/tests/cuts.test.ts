// Bug 125. How soon a client is answered after a cut, for every moment at which that can begin and for lengths of up to 150 s.

import assert from "node:assert/strict";
import { test } from "node:test";
import { simulate, type Scene, type Script } from "./scenes.ts";

const OPENS_MS = 90;
/** Before and after each step of a new client's race and first hedge. */
const STARTS_MS = [0, 100, 300, 500, 560, 700, 900];
/** No connection outlasts a cut here. TCP itself gets past one of under a second. */
const LENGTHS_MS = [
  ...Array.from({ length: 40 }, (_, step) => 1000 + 730 * step),
  ...Array.from({ length: 20 }, (_, step) => 30_000 + 6100 * step),
];
const CLIENTS: [answerMs: number, requests: Scene["requests"], startsMs: number[]][] = [
  [60, [[0, "read"]], STARTS_MS],
  [900, [[0, "call"]], STARTS_MS],
  [
    60,
    [
      [0, "read"],
      [2000, "call"],
      [2100, "read"],
    ],
    [1000, 2030],
  ],
];

for (const [name, count, swallowers, opensInCut, limitMs] of [
  ["from three gateways", 3, 0, false, 5000],
  ["from six gateways", 6, 0, false, 5000],
  ["from three gateways, of which two swallow", 3, 2, false, 15_000],
  ["in which handshakes complete", 3, 0, true, 15_000],
] as const)
  test(`a request reaches a good gateway within ${limitMs} ms of the end of any cut ${name}`, async (t) => {
    let seed = 1;
    const play = simulate(t, () => (seed = (seed * 48_271) % (2 ** 31 - 1)) / 2 ** 31);
    for (const [answerMs, requests, startsMs] of CLIENTS)
      for (const fromMs of startsMs)
        for (const lengthMs of LENGTHS_MS) {
          const script = (_: unknown, at: number): Script => [
            OPENS_MS,
            at < swallowers ? "swallows" : answerMs,
          ];
          const [gateways, endMs] = [Array.from({ length: count }, script), fromMs + lengthMs];
          const scene: Scene = {
            gateways,
            replicas: ["never", 0],
            cut: [fromMs, endMs],
            requests,
            opensInCut,
          };

          const acts = await play(scene, endMs + limitMs + answerMs);

          const answers = [...acts.values()].flat().filter((act) => act.startsWith("="));
          assert.equal(answers.length, requests.length, JSON.stringify(scene));
        }
  });

// Bug 4340.
test("open bug: beside three gateways that say they are busy, no replica is asked within a call's wait", async (t) => {
  const gateways = Array.from({ length: 3 }, (): Script => [OPENS_MS, "overloaded"]);
  const scene: Scene = { gateways, replicas: [OPENS_MS, 60], cut: [0, 0], requests: [[0, "call"]] };

  const acts = await simulate(t)(scene, 200_000);

  const [answeredMs] = [...acts].find(([, done]) => done.includes("=0"))!;
  assert.ok(answeredMs > 30_000, `${answeredMs} ms`);
});
