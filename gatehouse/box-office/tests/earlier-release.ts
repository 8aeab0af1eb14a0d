// Sells the example's event with an earlier release's cell, through `tess` alone.

import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { gunzipSync } from "node:zlib";
import { network, scratch, tess } from "../../../sdk/typescript/tests/network.ts";
import { readEvent } from "../command/event-file.ts";
import { until } from "../drill/crowd.ts";
import { toJson } from "../shared/json.ts";
import { read } from "./sale.ts";

export const keyFile = (name: string) => join(scratch, `network/gatehouse/${name}.key`);
export const publicKey = (name: string) => JSON.parse(tess("whoami", `--key=${keyFile(name)}`)).key;
export const call = (name: string, method: string, ...args: unknown[]) =>
  tess("call", `--key=${keyFile(name)}`, "event-summer", method, ...args.map(toJson));

/** Resolves with the cell, once its queue is drawn. */
export async function deployEarlier(file: string): Promise<string> {
  mkdirSync(join(scratch, "network/gatehouse"), { mode: 0o700 });
  const [{ terms, sections, site }, module] = [
    readEvent(join(scratch, "event.toml")),
    join(scratch, "event.wasm"),
  ];
  writeFileSync(module, gunzipSync(readFileSync(new URL(file, import.meta.url))));
  const [office] = ["event-summer", "passes"].map(publicKey);
  const init = [{ ...terms, office, site: { network: network.id, origin: site } }, sections];
  const { cell } = JSON.parse(tess("deploy", module, "--name=event-summer", "--init", ...init.map(toJson)));
  await until("the draw", async () => read("draw"));
  return cell;
}
