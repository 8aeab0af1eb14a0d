// Follows a guide as its reader would: one shell, in an empty folder.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join, resolve } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ROOT, TESS } from "./places.ts";

const STEP_MS_MAX = 600_000;
const FINISHED = /^finished with (\d+)$/m;

/**
 * Runs each `$` line of the `console` blocks. The lines under it must be in its output, in order, and `…` in one stands for any text.
 * It must succeed, unless it ends in `# fails`. Resolves with the folder.
 */
export async function followGuide(t: TestContext, guide: string): Promise<string> {
  const cwd = mkdtempSync(join(tmpdir(), "guide-"));
  const PATH = [dirname(TESS), process.env.PATH, join(ROOT, "node_modules/.bin")].join(":");
  const shell = spawn("bash", {
    cwd,
    env: { ...process.env, PATH, REPO: ROOT, LC_ALL: "C.UTF-8", TESS_TIMEOUT: "120" },
    detached: true,
  });
  t.after(async () => {
    await Promise.all([once(shell, "close"), shell.stdin.end()]);
    rmSync(cwd, { recursive: true, force: true, maxRetries: 10 });
  });
  let output = "";
  shell.stdout.setEncoding("utf8").on("data", (text) => (output += text));
  shell.stdin.write("exec 2>&1; trap 'kill -- -$$' EXIT\n");

  const steps = blocksOf(guide, "console").flatMap((block) => block.split(/^\$ /m).slice(1));
  assert(steps.length);
  for (const [command, ...lines] of steps.map((step) => step.trimEnd().split("\n"))) {
    const patterns = lines.map((line) =>
      line
        .trim()
        .replace(/[$()*+.?[\\\]^{|}]/g, "\\$&")
        .replaceAll("…", ".*"),
    );
    const [expected, end] = [new RegExp(patterns.join("[^]*")), Date.now() + STEP_MS_MAX];
    output = "";
    const isBackground = command.endsWith("&");
    shell.stdin.write(
      isBackground
        ? `{ ${command.slice(0, -1)}; echo "finished with $?"; } &\n`
        : `{ ${command}\n} </dev/null; printf '\\nfinished with %s\\n' $?\n`,
    );
    while (!FINISHED.test(output) && !(isBackground && expected.test(output)) && Date.now() < end)
      await sleep(20);
    const code = FINISHED.exec(output)?.[1];
    const hasEndedWell = isBackground ? !code : code && (code !== "0") === command.endsWith("# fails");
    assert(
      hasEndedWell && expected.test(output),
      `${command}\nshould print:\n${lines.join("\n")}\nbut printed:\n${output}`,
    );
  }
  return cwd;
}

export function blocksOf(guide: string, language: string): string[] {
  const text = readFileSync(resolve(ROOT, guide), "utf8");
  return Array.from(
    text.matchAll(new RegExp(`^\`\`\`${language}\n([^]*?)^\`\`\``, "gm")),
    ([, block]) => block,
  );
}
