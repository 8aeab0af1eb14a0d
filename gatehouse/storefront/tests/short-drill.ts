import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { BINARIES } from "./festival.ts";

/** Throws unless the drill passes. */
export function shortDrill(t: TestContext, name: string, ...options: string[]): void {
  const out = mkdtempSync(join(tmpdir(), `${name}-`));
  t.after(() => rmSync(out, { recursive: true, force: true }));
  execFileSync(join(BINARIES, "gatehouse-drills"), [name, "--short", `--out=${out}`, ...options], {
    env: { ...process.env, TESS_BINARIES: BINARIES },
    stdio: ["ignore", "inherit", "inherit"],
  });
}
