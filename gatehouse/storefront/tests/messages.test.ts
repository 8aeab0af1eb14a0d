// What a buyer is told, and whether it can be seen.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { Festival, signal, type Buyer } from "./festival.ts";

const festival = new Festival({ nodes: 4 });
before(() => festival.open());
afterEach(() => festival.clear());
after(() => festival.close());

async function isInView({ page }: Buyer, text: RegExp): Promise<boolean> {
  const { y, height } = (await page.locator("#latest", { hasText: text }).boundingBox())!;
  return height > 0 && y >= 0 && y + height <= page.viewportSize()!.height;
}

test("on a small desktop, a lost seat is told in view, however far the page has scrolled", async () => {
  const [buyer, rival, seats] = [
    await festival.buyer(0),
    await festival.buyer(0),
    ["1A", "1B", "1C", "1D", "1E"],
  ];
  await buyer.page.setViewportSize({ width: 1366, height: 650 });
  for (const seat of seats) await buyer.choose(seat).then(() => buyer.sees(seat, "held"));
  await buyer.buy("1E");
  await buyer.owns("1E", "£750");
  const gate = signal();
  const { caught } = buyer.stopCallsUntil(gate.promise);
  await buyer.choose("16A");
  await caught;
  await rival.choose("16A");
  await rival.sees("16A", "held");

  gate.give();

  assert(await isInView(buyer, /^\s*Taken/));
  await buyer.page.locator("#activity li").last().scrollIntoViewIfNeeded();
  assert(await isInView(buyer, /^\s*Taken/));
});

test("a hold that lapses is told in view", async () => {
  const buyer = await festival.buyer(0);
  await buyer.page.setViewportSize({ width: 1366, height: 650 });
  const file = await (await fetch(`${festival.url}shop.json`)).json();
  const json = { ...file, world: { ...file.world, hold_ms: 1000 } };
  await buyer.page.route("**/shop.json", (route) => route.fulfill({ json }));
  await buyer.page.reload();

  await buyer.choose("15A");

  assert(await isInView(buyer, /Your hold has lapsed/));
});

test("a purchase by keyboard keeps the focus, its receipt outlasts a reload, and a gift's recipient is told", async () => {
  const [buyer, friend] = [await festival.buyer(0), await festival.buyer(0)];
  await friend.page.getByText("None yet.").waitFor();
  await buyer.choose("3A");
  await buyer.sees("3A", "held");

  await buyer.page.press("#buy", "Enter");
  await buyer.owns("3A", "£950");
  assert.equal(await buyer.page.evaluate("document.activeElement.id"), "latest");
  assert.match(await buyer.receipt(), /^Bought/);
  assert.equal(await buyer.page.innerText("#arrivals"), "");

  await buyer.page.reload();
  assert.match(await buyer.page.innerText("#earlier"), /Bought 3A/);

  await buyer.page.fill("#tickets input", await friend.page.innerText("#buyer"));
  await buyer.page.press("#tickets input", "Enter");
  await friend.page.locator("#arrivals", { hasText: /^New in your tickets: 3A in/ }).waitFor();
});

test("the console opens without its last slash", async () => {
  assert.equal((await fetch(`${festival.url}console`)).url, `${festival.url}console/`);
});
