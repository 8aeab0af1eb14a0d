// The short form of `cargo xtask drill browsers`. It is here and not with the other drills because it needs the built pages.

import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { BINARIES } from "./festival.ts";

test("every client's event is answered, beside lying nodes and gateways", (t) => {
  const out = mkdtempSync(join(tmpdir(), "browsers-"));
  t.after(() => rmSync(out, { recursive: true, force: true }));
  execFileSync(join(BINARIES, "gatehouse-drills"), ["browsers", "--short", `--out=${out}`], {
    env: { ...process.env, TESS_BINARIES: BINARIES },
    stdio: ["ignore", "inherit", "inherit"],
  });
});
