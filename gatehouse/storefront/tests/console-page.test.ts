// The console's words, for statuses that the test sets.

import assert from "node:assert/strict";
import { test } from "node:test";
import { page } from "../../../console/src/page.ts";
import { Subnet, type Status } from "../../../console/src/subnet.ts";

function markup(part: any): string {
  if (Array.isArray(part)) return part.map(markup).join("");
  if (part?.strings) return String.raw(part.strings, ...part.values.map(markup));
  return ["string", "number"].includes(typeof part) ? String(part) : "";
}

function textFor(statuses: (Status | null)[]): string {
  const members = statuses.map(() => ({ api: "127.0.0.1:1" }) as never);
  const subnets = [0, 1].map((index) => new Subnet(index, members));
  for (const subnet of subnets) {
    for (const node of subnet.nodes) node.status = statuses[node.index];
    subnet.sample();
  }
  return markup(page({ networkId: "", subnets, gateways: [], chosen: subnets[0] }))
    .replace(/<[^>]*>/g, " ")
    .replace(/\s+/g, " ");
}

// Bug 3037.
test("the console makes up no figure for a subnet that does not answer", () => {
  const text = textFor([null, null, null, null]);

  assert.match(text, /height – .* – calls a second .* – reads a second – blocks a second/);
  assert.doesNotMatch(text, /No cell has run|to 1 0|saw them/);
});

test("nodes without a quorum give their height, and are shown as behind", () => {
  const lists = { rounds: [], backlogs: [], busiest: [], liars: [], metrics: [] };
  const behind: Status = {
    phase: "behind",
    notarized: 7,
    finalized: 7,
    executed: 7,
    certificate: null,
    ...lists,
  };

  assert.match(
    textFor([behind, behind, null, null]),
    /0 of 4 serving, 3 needed · height 7 .* 1 behind .* 2 down/,
  );
});

// Bug 4087.
test("a console that can reach nothing says so, and calls nothing stalled or down", (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => (nowMs += 10_000));

  const text = textFor([null, null, null, null]);

  assert.match(text, /This browser can reach nothing/);
  assert.doesNotMatch(text, /stalled|\d down/);
});
