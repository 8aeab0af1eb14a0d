import assert from "node:assert/strict";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Cell, Client, generateTypes, InterfaceChanged, interfaceOf, parseCell } from "../src/index.ts";
import { network, patient, ROOT, scratch, tess } from "./network.ts";

/** A build writes its conversions' lock into the crate, and other tests build the repository's copy. */
function copyOf(name: string) {
  const folder = join(scratch, name);
  cpSync(join(ROOT, "testing/cells", name, "src"), join(folder, "src"), { recursive: true });
  cpSync(join(ROOT, "Cargo.lock"), join(folder, "Cargo.lock"));
  const manifest = `[package]\nname = "${name}"\nedition = "2024"\n[workspace]\n[dependencies]`;
  writeFileSync(join(folder, "Cargo.toml"), `${manifest}\ntess-cell.path = '${join(ROOT, "sdk/cell")}'`);
  return folder;
}

test("a map keeps its name in a new generation, and a client of the old one is told so", async () => {
  const [first, second] = ["orders-v1", "orders-v2"].map((release) => {
    const module = join(scratch, `${release}.wasm`);
    tess("build", copyOf(release), `--out=${module}`);
    return { module, declarations: interfaceOf(readFileSync(module)) };
  });
  const [id, client] = [
    parseCell(JSON.parse(tess("deploy", first.module, "--init=400")).cell),
    new Client(network),
  ];
  const [old, current] = [first, second].map(({ declarations }) => new Cell(client, id, declarations));

  tess("deploy", second.module, "--name=orders-v1");
  await current.call("pay", { number: 366n, pence: 5n }, patient());

  const { values } = await current.read([current.entry("orders", 366n), current.map("orders")], patient());
  assert.deepEqual(
    [values[0], values[1].length],
    [{ pence: 5n, due_day: 1, receipt: Array(8).fill(366n) }, 400],
  );
  await assert.rejects(old.read([old.map("orders")], patient()), InterfaceChanged);
  assert.match(generateTypes("Orders", second.declarations), /^ {4}orders: \{$/m);
});
