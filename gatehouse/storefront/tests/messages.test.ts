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

// Bug 4026.
test("a buyer is not told that their own seat is someone else's, or that its hold has lapsed", async () => {
  const { buyer } = await festival.buyerOn("own-seat", 0);
  // The tab has no invitation, so the account must be open first.
  await buyer.sees("6A", "free");
  const tab = await festival.tabBeside(buyer, 0);
  await buyer.choose("6A");
  await tab.sees("6A", "held");
  const gate = signal();
  const { caught } = tab.stopCallsUntil(gate.promise);
  await tab.buy("6A");
  await caught;

  await buyer.buy("6A");
  await buyer.owns("6A", "£950");
  gate.give();

  await buyer.page.locator("#activity li", { hasText: "You have 6A already" }).waitFor();
  await tab.choose("6B");
  await buyer.buy("6B");
  await tab.owns("6B", "£900");
  await tab.page.evaluate(`{
    const [date, now] = [Date.now, performance.now.bind(performance)];
    [Date.now, performance.now] = [() => date() + ${festival.venue.world.hold_ms}, () => now() + ${festival.venue.world.hold_ms}];
  }`);
  await tab.page.locator("#latest", { hasNotText: "Held" }).waitFor({ state: "attached" });
  assert.doesNotMatch(await tab.page.innerText("#basket"), /lapsed/);
});

// Bug 4026. The page's clock stands for the moment before an update, when the seat may have been bought elsewhere.
test("nor before the page has heard who has the seat", async () => {
  const { buyer } = await festival.buyerOn("own-seat-early", 0);
  await buyer.sees("8A", "free");
  const tab = await festival.tabBeside(buyer, 0);
  await buyer.choose("8A");
  await tab.sees("8A", "held");
  const gate = signal();
  const { caught } = tab.stopCallsUntil(gate.promise);
  await tab.buy("8A");
  await caught;
  await buyer.buy("8A");
  await buyer.owns("8A", "£950");
  gate.give();
  await buyer.page.locator("#activity li", { hasText: "You have 8A already" }).waitFor();

  // What it has stored is its first wording.
  await buyer.page.reload();
  assert.doesNotMatch(await buyer.page.innerText("#earlier"), /someone else/);
  await tab.choose("8B");
  await tab.page.locator("#latest", { hasText: "Held 8B" }).waitFor();
  await tab.page.evaluate(`{
    const [date, now] = [Date.now, performance.now.bind(performance)];
    [Date.now, performance.now] = [() => date() + ${festival.venue.world.hold_ms}, () => now() + ${festival.venue.world.hold_ms}];
    dispatchEvent(new Event("hashchange"));
  }`);
  assert.doesNotMatch(await tab.page.innerText("#basket"), /lapsed/);
});

// Bug 4074.
test("holds elsewhere, and a gift that came while the page was closed, are shown after a reload", async () => {
  const [buyer, friend] = [await festival.buyer(0), await festival.buyer(1)];
  await friend.page.getByText("None yet.").waitFor();
  await friend.choose("7A");
  await friend.sees("7A", "held");
  const number = await friend.page.innerText("#buyer");
  await friend.page.goto("about:blank");
  await buyer.choose("7B");
  await buyer.buy("7B");
  await buyer.page.fill("#tickets input", number);
  await buyer.page.press("#tickets input", "Enter");
  await buyer.page.locator("#latest", { hasText: "Gave 7B" }).waitFor();

  await friend.page.goto(`${festival.url}#2`);

  await friend.page.locator(".elsewhere", { hasText: "7A" }).waitFor();
  await friend.page.locator("#arrivals", { hasText: "New in your tickets: 7B" }).waitFor();
});
