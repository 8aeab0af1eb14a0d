// Queries in Chromium, under a content security policy, of a module that takes two rows.

import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { build } from "esbuild";
import { launchChromium } from "../../../gatehouse/storefront/tests/chromium.ts";
import { interfaceOf } from "../src/index.ts";
import { network, ROOT, scratch, tess } from "./network.ts";

/** A custom section without a name, of 2^20 bytes. */
const PADDING = Buffer.concat([Buffer.from([0, 0x80, 0x80, 0x40]), Buffer.alloc(2 ** 20)]);

test("a page runs a query, watches it, and is told when one spins or writes", async (t) => {
  const file = join(scratch, "listings.wasm");
  tess("build", join(ROOT, "testing/cells/listings"), `--out=${file}`);
  writeFileSync(file, Buffer.concat([readFileSync(file), PADDING]));
  const { cell } = JSON.parse(tess("deploy", file));
  const list = (day: number) => tess("call", cell, "list", JSON.stringify([[["York", day, "Matinee"], day]]));
  const other = (day: number) => (Math.imul(day, 2_654_435_761) >>> 0) % 100;
  tess("call", cell, "fill", "0", "100", "0");
  const { height } = JSON.parse(list(1));
  const contents = `
    import { Cell, Client, parseCell } from "@tessellate/client";
    import { query, watchQuery } from "@tessellate/client/query";
    const client = new Client(${JSON.stringify(network)}, { trustedTimeMs: Date.now() });
    client.see(0, ${height});
    const cell = new Cell(client, parseCell("${cell}"), ${JSON.stringify(interfaceOf(readFileSync(file)))});
    const show = (text) => document.body.append(Object.assign(document.createElement("p"), { textContent: text }));
    for (const trick of ["Spin", "Write"]) show(trick + " " + (await query(cell, "trick", { trick })).failure);
    for await (const { reply } of watchQuery(cell, "latest", { city: "York", count: 2 })) show("latest " + reply);`;
  const bundle = async (contents: string) =>
    (await build({ stdin: { contents, resolveDir: ROOT }, bundle: true, format: "esm", write: false }))
      .outputFiles[0].text;
  const scripts: Record<string, string> = {
    "/page.js": await bundle(contents),
    "/pairing-worker.js": await bundle('import "@tessellate/client/pairing-worker";'),
  };
  const server = createServer(({ url = "" }, response) => {
    response.writeHead(200, {
      "Content-Type": url in scripts ? "text/javascript" : "text/html",
      "Content-Security-Policy": "script-src 'self' 'wasm-unsafe-eval'",
    });
    response.end(scripts[url] ?? '<body><script type="module" src="page.js"></script>');
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const browser = await launchChromium();
  t.after(() => browser.close().then(() => server.close()));
  const page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  page.on("pageerror", (error) => t.diagnostic(String(error)));

  await page.goto(`http://localhost:${(server.address() as AddressInfo).port}`);

  for (const text of ["Spin OutOfGas", "Write Trapped", `latest ${other(1)}`])
    await page.getByText(text, { exact: true }).first().waitFor();
  list(2);
  await page
    .getByText(`latest ${other(2)},${other(1)}`, { exact: true })
    .first()
    .waitFor();
});
