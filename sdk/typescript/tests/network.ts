// Four real nodes from `tess up`, with the two example cells on them.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { after } from "node:test";
import { blake3 } from "@noble/hashes/blake3.js";
import { Cell, interfaceOf, parseCell, urlOf, type Client, type NetworkFile } from "../src/index.ts";
import { ROOT, TESS } from "./places.ts";

export { ROOT, TESS };

/** Only ever reached when a test is failing, so it allows for a very busy machine. */
export const patient = () => ({ signal: AbortSignal.timeout(120_000) });

export const scratch = mkdtempSync(join(tmpdir(), "tess-"));
const options = ["--json", "--timeout=120", `--dir=${join(scratch, "network")}`];
const up = spawn(TESS, [...options, "up", "--nodes=4"], { stdio: ["ignore", "pipe", "inherit"] });
process.on("exit", () => up.kill());
after(async () => {
  if (up.kill()) await once(up, "exit");
  rmSync(scratch, { recursive: true, force: true, maxRetries: 10 });
});
await once(up.stdout, "data");

export const network: NetworkFile = JSON.parse(readFileSync(join(scratch, "network/network.json"), "utf8"));

/** Runs `tess` on this network, and returns what it printed. */
export function tess(...words: string[]): string {
  return execFileSync(TESS, [...options, ...words], { stdio: "pipe", encoding: "utf8" });
}

let deployed = 0;

/** Makes a fresh cell from an example, and returns the way for any client to use it. While `isCurrent`, its `Cell`s make no requests of their own. */
export async function deploy(example: string, { isCurrent = true } = {}): Promise<(client: Client) => Cell> {
  const module = join(scratch, `${basename(example)}.wasm`);
  tess("build", join(ROOT, "examples", example), `--out=${module}`);
  const { cell } = JSON.parse(tess("deploy", module, `--name=${basename(example)}${deployed++}`));
  const height = await newestHeight();
  return (client) => {
    client.see(0, height);
    const wasm = readFileSync(module);
    return new Cell(client, parseCell(cell), interfaceOf(wasm), isCurrent ? { module: blake3(wasm) } : {});
  };
}

async function newestHeight(): Promise<number> {
  const statuses = network.subnets[0].members.map(async (member) =>
    (await fetch(`${urlOf(member)}/v1/status`)).json(),
  );
  return Math.max(...(await Promise.all(statuses)).map((status) => status.certificate?.header.height ?? 0));
}
