import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { lowestEphemeralPort, reserveOrigin } from "../drill/ports.ts";

// Bug 4090.
test("a reserved port is given neither by the system nor to another process", async () => {
  const ours = await Promise.all([reserveOrigin(), reserveOrigin()]);
  const module = JSON.stringify(import.meta.resolve("../drill/ports.ts"));
  const script = `import(${module}).then((it) => it.reserveOrigin()).then(console.log)`;

  const theirs = execFileSync(process.execPath, ["--import=tsx", "--eval", script], { encoding: "utf8" });

  const ports = [...ours, theirs].map((origin) => Number(new URL(origin).port));
  assert.equal(new Set(ports).size, 3);
  assert(Math.max(...ports) < lowestEphemeralPort());
});
