// What the page says while one of two subnets is down (bug 3032). Buyers' wallets and sections alternate between the subnets.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { Cell, Client } from "@tessellate/client";
import { Wallet } from "../src/cells/wallet.ts";
import { Festival, type Buyer } from "./festival.ts";

const festival = new Festival({ subnets: 2, nodes: 1 });
before(() => festival.open());
afterEach(() => festival.clear());
after(() => festival.close());

/** A new buyer, who looks at a section on the subnet that their wallet is not on. */
async function visitor() {
  const buyer = await festival.buyer(0);
  const user = Number(await buyer.page.innerText("#buyer"));
  const home = festival.venue.walletOf(user).subnet;
  await look(buyer, 1 - home);
  return { buyer, user, home };
}

async function look({ page }: Buyer, section: number): Promise<void> {
  await page.click(`nav a[href="#${section}"]`);
  await page.locator(`nav a[href="#${section}"][aria-current=page]`).waitFor();
}

/** Whether the browser would ask before it leaves the page. */
const guardsLeaving = ({ page }: Buyer) =>
  page.evaluate(`!dispatchEvent(new Event("beforeunload", { cancelable: true }))`);

test("the page tells of its wallet's outage, and guards an order that it could not send", async () => {
  const { buyer, home } = await visitor();
  await buyer.sees("1A", "free");
  await festival.order("kill", [0], home);
  await buyer.page.reload();
  await buyer.page
    .locator("#outage", { hasText: /wallet cannot be reached.*hold still runs out/s })
    .waitFor();
  await buyer.choose("1A");
  await buyer.sees("1A", "held");
  assert.equal(await guardsLeaving(buyer), false);

  await buyer.buy("1A");

  await buyer.page.locator("#outage", { hasText: "has not been sent yet" }).waitFor();
  assert.equal(await guardsLeaving(buyer), true);
  await festival.order("start", [0], home);
  await buyer.owns("1A", "£950");
  await buyer.page.locator("#outage").waitFor({ state: "detached" });
  assert.equal(await guardsLeaving(buyer), false);
});

test("a pending gift does not hide a pending purchase", async () => {
  const { buyer, user, home } = await visitor();
  await buyer.choose("2A");
  await buyer.buy("2A");
  await buyer.owns("2A", "£950");
  await buyer.choose("2B");
  await buyer.sees("2B", "held");
  await festival.order("kill", [0], 1 - home);
  await buyer.buy("2B");
  await buyer.owns("2A", "£900");

  await buyer.page.fill("#tickets input", String(user + 1));
  await buyer.page.click("#tickets button");

  const { venue, network } = festival;
  const wallet = new Cell(new Client(network), venue.walletOf(user), Wallet);
  let stamp;
  for (let values; !values?.[0];) ({ values, stamp } = await wallet.read([wallet.entry("giving", user)]));
  const shownHeight = async () =>
    Number((await buyer.page.innerText("#tickets .verified")).replace(/\D/g, ""));
  while ((await shownHeight()) < stamp!.height) await buyer.page.waitForTimeout(100);
  assert.match(await buyer.page.innerText("#tickets"), /2A.*purchase of one seat is pending/s);
  await festival.order("start", [0], 1 - home);
});

test("a newcomer is let in, though the shop and a limiter first fail", async () => {
  const statuses = [503, 429];
  const page = await festival.visit("#0", (page) =>
    page
      .route("**/enrol", (route) =>
        statuses.length
          ? route.fulfill({ status: statuses.shift(), body: "replica 1.0 said" })
          : route.continue(),
      )
      .then(() => {}),
  );

  await page.locator("#balance").getByText("£1,000").waitFor();
});

test("on a small phone a buyer sees Buy and a hold in another section, and is asked before a gift", async () => {
  const { buyer, user, home } = await visitor();
  const { page } = buyer;
  await page.setViewportSize({ width: 320, height: 568 });
  await buyer.choose("3A");
  await buyer.sees("3A", "held");
  const { x, y, width, height } = (await page.locator("#buy").boundingBox())!;
  assert(x >= 0 && x + width <= 320 && y + height <= 568);
  await look(buyer, home);
  await page
    .locator(".elsewhere", { hasText: /3A in .* is\s+held for\s+\d:\d\d/s })
    .getByRole("link")
    .click();
  await buyer.buy("3A");
  await buyer.owns("3A", "£950");
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 320);

  buyer.agrees = false;
  await page.fill("#tickets input", `${user + 1} `);
  await page.press("#tickets input", "Enter");

  assert.match(buyer.questions.join(), new RegExp(`^Give 3A in .* to buyer ${user + 1}\\?`));
  assert.match(await buyer.receipt(), /^Bought 3A/);
});

// Bug 4018.
test("a purchase that could not be signed outlasts a reload, and happens once", async () => {
  const { buyer, home } = await visitor();
  await buyer.page.reload();
  await buyer.choose("4A");
  await buyer.sees("4A", "held");
  await festival.order("kill", [0], home);
  await buyer.buy("4A");
  await buyer.page.locator("#outage", { hasText: "has not been sent yet" }).waitFor();

  for (const _ of [1, 2]) {
    await buyer.page.reload();
    await buyer.page.locator("#latest", { hasText: "Buying 4A" }).waitFor();
  }
  await festival.order("start", [0], home);

  await buyer.owns("4A", "£950");
  assert.equal(await buyer.page.locator("#activity li").count(), 1);
});

// Bug 4074.
test("a gift that waits for its recipient's wallet is said to", async () => {
  const { buyer, user, home } = await visitor();
  await look(buyer, home);
  await buyer.choose("5A");
  await buyer.buy("5A");
  await buyer.owns("5A", "£950");
  await festival.order("kill", [0], 1 - home);

  await buyer.page.fill("#tickets input", String(user + 1));
  await buyer.page.click("#tickets button");

  await buyer.page.locator("#outage", { hasText: "is not answering" }).waitFor();
  await festival.order("start", [0], 1 - home);
});

// Bug 4421. A crash brings back what `localStorage` had some seconds earlier.
test("a top-up that could not be signed outlasts a reload, and happens once though a crash brings its note back", async () => {
  const { buyer, home } = await visitor();
  const { page } = buyer;
  await page.reload();
  await page.locator("#balance").getByText("£1,000").waitFor();
  await festival.order("kill", [0], home);
  await page.getByText("Add £100").click();
  await page.locator("#outage", { hasText: "has not been sent yet" }).waitFor();
  await page.reload();
  await page.locator("#latest", { hasText: "Adding £100" }).waitFor();
  const notes = await page.evaluate(
    `JSON.stringify(Object.entries(localStorage).filter(([it]) => it.startsWith("unsent.")))`,
  );
  await festival.order("start", [0], home);
  assert.match(await buyer.receipt(), /^Added £100/);

  await page.evaluate(`for (const note of ${notes}) localStorage.setItem(...note)`);
  await page.reload();

  await page.locator("#activity li", { hasText: /^Unknown: .*Adding £100/ }).waitFor();
  assert.equal(await page.locator("#activity li[data-state=waiting]").count(), 0);
  await page.locator("#balance").getByText("£1,100", { exact: true }).waitFor();
});

// Bug 4018.
test("an order that cannot be stored is said not to be placed", async () => {
  const { buyer } = await visitor();
  await buyer.choose("6A");
  await buyer.sees("6A", "held");
  await buyer.page.evaluate(`for (let size = 1 << 22; size > 0; size >>= 1)
    try { for (;;) localStorage.setItem("filler" + localStorage.length, "x".repeat(size)) } catch {}`);

  await buyer.buy("6A");

  assert.match(await buyer.receipt(), /was not placed, and nothing was charged/);
  await buyer.sees("6A", "held");
});

// Bug 4074.
test("a newcomer whose wallet is down is told so, and let in when it is back", async () => {
  for (const subnet of [0, 1]) await festival.order("kill", [0], subnet);

  const page = await festival.visit("#0");

  await page.getByText("cannot reach your wallet").waitFor();
  for (const subnet of [0, 1]) await festival.order("start", [0], subnet);
  await page.locator("#balance").getByText("£1,000").waitFor();
});

test("the storefront and the console say so if their script is lost, and a lost style sheet is asked for again", async () => {
  for (const [path, loaded] of [
    ["console/", "#order"],
    ["#0", "#balance"],
  ]) {
    const page = await festival.visit(path, async (page) => {
      await page.route("**/main.js", (route) => route.abort(), { times: 1 });
      if (path === "#0") await page.route("**/style.css", (route) => route.abort(), { times: 2 });
    });

    await page.getByRole("link", { name: "try again" }).click();

    await page.locator(loaded).waitFor();
    await page.waitForFunction(`getComputedStyle(document.documentElement).colorScheme !== "normal"`);
    assert.equal(await page.locator("#loading").count(), 0);
  }
});

test("on a small phone a full basket leaves room for the map, and the last form can be reached", async () => {
  const { buyer, home } = await visitor();
  const { page } = buyer;
  await page.setViewportSize({ width: 320, height: 568 });
  await buyer.choose("7A");
  await buyer.buy("7A");
  await buyer.owns("7A", "£950");
  for (const seat of ["7B", "7C", "7D", "7E"]) await buyer.choose(seat).then(() => buyer.sees(seat, "held"));

  await look(buyer, home);

  const basket = (await page.locator("#basket").boundingBox())!;
  assert(basket.height < 568 / 2);
  await page.evaluate("scrollTo(0, document.body.scrollHeight)");
  const field = (await page.getByLabel("Recovery code").boundingBox())!;
  assert(field.y >= 0 && field.y + field.height <= basket.y);
});
