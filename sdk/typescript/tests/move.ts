import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { promisify } from "node:util";
import { TESS } from "./places.ts";

const optionsFor = (dir: string) => ["--json", "--timeout=120", `--dir=${dir}`];

export async function tessIn(dir: string, ...words: string[]) {
  return JSON.parse((await promisify(execFile)(TESS, [...optionsFor(dir), ...words])).stdout);
}

/** Moves tenant 1 from the network in that folder to a new one, which lasts as long as the test. Resolves with its folder. */
export async function move(t: TestContext, from: string): Promise<string> {
  const scratch = mkdtempSync(join(tmpdir(), "move-"));
  const [file, dir] = [join(scratch, "all.export"), join(scratch, "network")];
  await tessIn(from, "export", file);
  const up = spawn(TESS, [...optionsFor(dir), "up", "--subnets=2"], { stdio: ["ignore", "pipe", "inherit"] });
  t.after(async () => {
    if (up.kill()) await once(up, "exit");
    rmSync(scratch, { recursive: true, force: true, maxRetries: 10 });
  });
  await once(up.stdout, "data");
  await tessIn(dir, "import", file);
  return dir;
}
