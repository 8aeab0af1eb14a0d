import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { device } from "../../../gatehouse/storefront/tests/authenticator.ts";
import { launchChromium } from "../../../gatehouse/storefront/tests/chromium.ts";
import { blocksOf, followGuide } from "./guide.ts";
import { move, tessIn } from "./move.ts";
import { ROOT } from "./places.ts";

const GUIDE = "examples/auction-house/README.md";
const example = (file: string) => readFileSync(join(ROOT, "examples/auction-house", file), "utf8");

test("the guide's excerpts are in the example", () => {
  const source = ["src/lots.rs", "src/sales.rs", "web/page.ts"].map(example).join("");
  for (const excerpt of [...blocksOf(GUIDE, "rust"), ...blocksOf(GUIDE, "ts")])
    assert(source.includes(excerpt), excerpt);
});

test("the guide builds an auction house whose page sells, bids and signs in", async (t) => {
  const folder = await followGuide(t, GUIDE);
  for (const types of ["web/cells/house.ts", "web/cells/lot.ts"])
    assert.equal(example(types), readFileSync(join(folder, "auctions", types), "utf8"));

  const browser = await launchChromium();
  t.after(() => browser.close());
  const [cleo, dan, phone] = await Promise.all([1, 2, 3].map(() => browser.newPage()));
  const submit = async (page: Page, name: string, fields: Record<string, string> = {}) => {
    for (const [field, text] of Object.entries(fields)) await page.getByPlaceholder(field).last().fill(text);
    await page.getByRole("button", { name }).last().click();
    assert.equal(await page.getByRole("status").filter({ hasNotText: "…" }).innerText(), "Saved.");
  };
  for (const page of [cleo, dan, phone]) {
    page.setDefaultTimeout(120_000);
    await page.goto("http://localhost:7471");
    await page.getByText("vase").waitFor();
  }
  await submit(cleo, "Join", { Name: "cleo", "E-mail": "cleo@example.org" });
  await submit(dan, "Join", { Name: "dan", "E-mail": "dan@example.org" });
  await submit(cleo, "Sell", { Lot: "<i>lamp</i>" });
  await dan.getByText("<i>lamp</i>").waitFor();
  await submit(dan, "Bid", { Pence: "700" });
  await cleo.getByText("dan has bid 700p").waitFor();

  const laptop = await device(cleo);
  await submit(cleo, "Add a passkey");
  await (await device(phone)).syncFrom(laptop);
  await submit(phone, "Sign in");
  await cleo.getByRole("button", { name: "Join" }).waitFor();

  // Bugs 816 and 817. The lamp's listing has a height that the new network is far from.
  const moved = await move(t, join(folder, "auctions/.tess"));
  const network = JSON.parse(readFileSync(join(moved, "network.json"), "utf8"));
  await cleo.route("**/house.json", (route) =>
    route.fulfill({ json: { network, cell: "0.1.1", timeMs: Date.now() } }),
  );
  await cleo.reload();
  await cleo.getByText("dan has bid 700p").waitFor();
  const listing = await tessIn(moved, "read", "house", "listings", "<i>lamp</i>");
  assert(listing.height < listing.value.height, "the page has waited for the old network's height");
  await submit(cleo, "Sign in");

  await submit(phone, "Close");
  await dan.getByText("<i>lamp</i>").waitFor({ state: "detached" });
});
