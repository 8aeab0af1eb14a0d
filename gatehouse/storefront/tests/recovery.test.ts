// Bug 246. A browser may delete a buyer's only key.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach, before, test } from "node:test";
import { keyOfCode, recoveryCode } from "../src/recovery-code.ts";
import { Festival, type Buyer } from "./festival.ts";

const festival = new Festival();
before(() => festival.open());
afterEach(() => festival.clear());
after(() => festival.close());

async function purchase(buyer: Buyer, seat: string, balance: string) {
  await buyer.choose(seat);
  assert.match(await buyer.receipt(), /^Held/);
  await buyer.buy(seat);
  assert.match(await buyer.receipt(), /^Bought/);
  await buyer.owns(seat, balance);
}

/** Buys a first ticket, and takes the offer that follows. */
async function buyerWithCode(seat: string) {
  const buyer = await festival.buyer(0);
  const user = await buyer.page.innerText("#buyer");
  assert(await buyer.page.isHidden("#offer"));
  await purchase(buyer, seat, "£950");
  await buyer.page.click("#offer button");
  return { buyer, user, code: await buyer.page.innerText("#code") };
}

async function enter({ page }: Pick<Buyer, "page">, code: string) {
  await page.fill("#restore input", code);
  await page.click("#restore form button");
}

/** The number is hidden until the account's code has been saved. */
const becomes = ({ page }: Pick<Buyer, "page">, user: string) =>
  page.locator("#buyer").getByText(user, { exact: true }).waitFor({ state: "attached" });

test("a code is read however it was copied, and any one wrong character is noticed", () => {
  const [network, key] = ["0102030405060708", Uint8Array.from({ length: 32 }, (_, i) => i)];
  // Buyers have such codes on paper, so the format must never change.
  const code = "000G 40R4 0M30 E209 185G R38E 1W81 24GK 2GAH C5RR 34D1 P70X 3RFN JF1J";
  assert.equal(recoveryCode(network, key), code);

  const spaced = ["", "-", " – ", "\r\n", "\u00a0"].map((gap) => code.replaceAll(" ", gap));
  for (const copy of [
    ...spaced,
    `\ufeff ${code.toLowerCase()}\n`,
    code.replaceAll("0", "O").replaceAll("1", "l"),
  ])
    assert.deepEqual(keyOfCode(network, copy), key);
  for (const [i, right] of [...spaced[0]].entries())
    for (const wrong of "0123456789ABCDEFGHJKMNPQRSTVWXYZ".replace(right, ""))
      assert.throws(() => keyOfCode(network, [...spaced[0]].with(i, wrong).join("")), /has a mistake/);
  assert.throws(() => keyOfCode("00".repeat(8), code), /another shop/);
  assert.throws(() => keyOfCode(network, code.slice(1)), /this has 55/);
  assert.throws(() => keyOfCode(network, `${code}!`), /no “!”/);
});

test("a code restores the account in a new browser, and both browsers go on buying", async () => {
  const { buyer, user, code } = await buyerWithCode("1A");
  const [download] = await Promise.all([
    buyer.page.waitForEvent("download"),
    buyer.page.click("text=Download"),
  ]);
  const file = readFileSync(await download.path(), "utf8");
  assert.equal(file, `${code}\n`);
  await buyer.page.click("text=I have saved it");
  assert.equal(await buyer.page.locator("#offer, #code").count(), 0);
  const other = await festival.buyer(0);

  await enter(other, file.toLowerCase());

  await becomes(other, user);
  await other.owns("1A", "£950");
  // Buy takes every seat that the page shows as held, so each page must first see the other's purchase.
  await other.sees("1A", "mine");
  await purchase(other, "1B", "£900");
  await buyer.sees("1B", "mine");
  await purchase(buyer, "1C", "£850");
  await other.sees("1C", "mine");
  await purchase(other, "1D", "£800");
  await buyer.owns("1D", "£800");
});

test("a wrong code changes nothing, and a right one keeps the account that it replaces", async () => {
  const [first, second] = await Promise.all([buyerWithCode("2A"), buyerWithCode("2B")]);
  const { buyer } = second;

  await enter(buyer, `${first.code[0] === "2" ? "3" : "2"}${first.code.slice(1)}`);
  assert.match(await buyer.page.innerText("#restore [role=alert]"), /has a mistake/);
  await buyer.page.reload();
  await buyer.owns("2B", "£950");
  await enter(buyer, first.code);
  await becomes(buyer, first.user);
  await buyer.owns("2A", "£950");
  // A crash can undo `localStorage`.
  await buyer.page.evaluate("localStorage.clear()");
  await buyer.page.reload();
  await buyer.page.click(`text=Switch to buyer ${second.user}`);

  await becomes(buyer, second.user);
  await buyer.owns("2B", "£950");
  await purchase(buyer, "2C", "£900");
});

test("a shop that has no room for a new buyer still takes a code", async () => {
  const { user, code } = await buyerWithCode("3A");
  const page = await festival.visit("", async (page) => {
    await page.route("**/enrol", (route) => route.fulfill({ status: 403, body: "no room" }), { times: 1 });
  });
  await page.getByText("The shop is unavailable").waitFor();

  await enter({ page }, code);

  await becomes({ page }, user);
});

test("a code that is entered without an invitation leaves no other account to offer or to ask for", async () => {
  const [{ user, code }, enrolments] = [await buyerWithCode("6A"), [] as string[]];
  const page = await festival.visit("console/");
  await page.goto(festival.url);
  await page.getByText("The shop is unavailable").waitFor();
  await enter({ page }, code);
  await becomes({ page }, user);
  page.on("request", (request) => request.url().endsWith("/enrol") && enrolments.push(request.url()));

  await page.reload();

  await becomes({ page }, user);
  assert.deepEqual([enrolments.length, await page.locator("#restore .actions").count()], [1, 0]);
});

test("tabs that each restore another account lose none of the three", async () => {
  const [first, second] = await Promise.all([buyerWithCode("4A"), buyerWithCode("4B")]);
  const { buyer } = await festival.buyerOn("tabs", 0);
  const user = await buyer.page.innerText("#buyer");
  const tabs = [await festival.tabBeside(buyer, 0), await festival.tabBeside(buyer, 0)];
  await Promise.all(tabs.map((tab) => becomes(tab, user)));

  await Promise.all([enter(tabs[0], first.code), enter(tabs[1], second.code)]);

  for (const { page } of tabs) await page.getByText(`Switch to buyer ${user}`, { exact: true }).waitFor();
  await purchase(buyer, "4C", "£950");
  await buyer.page.reload();
  await buyer.page.locator("#restore .actions button", { hasText: /\d/ }).nth(1).waitFor();
  const shown = await buyer.page.locator("#buyer, #restore .actions button").allInnerTexts();
  assert.deepEqual(
    shown.map((text) => text.replace(/\D/g, "")).sort(),
    [user, first.user, second.user].sort(),
  );
});

test("two browsers whose orders take one nonce are told the truth, and both go on", async () => {
  const { buyer, user, code } = await buyerWithCode("5A");
  const other = await festival.buyer(0);
  await enter(other, code);
  await becomes(other, user);
  let open!: () => void;
  const { caught } = other.stopCallsUntil(new Promise<void>((resolve) => (open = resolve)));
  await other.page.getByText("Add £100").click();
  await caught;

  await purchase(buyer, "5B", "£900");
  open();

  assert.match(await other.receipt(), /^Unknown.*another browser/);
  await purchase(other, "5C", "£850");
  await purchase(buyer, "5D", "£800");
});

test("a page goes on buying after the browser has closed its databases", async () => {
  const buyer = await festival.buyer(0);
  await purchase(buyer, "9A", "£950");

  const browser = await buyer.page.context().newCDPSession(buyer.page);
  const origin = new URL(buyer.page.url()).origin;
  await browser.send("Storage.clearDataForOrigin", { origin, storageTypes: "indexeddb" });

  await purchase(buyer, "9B", "£900");
});

/** Returns once the shop is open again. */
async function loseTheSitesData({ page }: Buyer) {
  await page.goto("about:blank");
  const tools = await page.context().newCDPSession(page);
  await tools.send("Storage.clearDataForOrigin", {
    origin: new URL(festival.url).origin,
    storageTypes: "all",
  });
  await page.goto(await festival.invite());
}

// Bug 4423.
test("a buyer who has asked for no code gets the account back with the file that came with the first ticket", async () => {
  const buyer = await festival.buyer(0);
  const [user, files] = [await buyer.page.innerText("#buyer"), [] as Promise<string>[]];
  buyer.page.on("download", (it) => files.push(it.path()));
  await purchase(buyer, "12A", "£950");
  await purchase(buyer, "12B", "£900");
  assert.equal(files.length, 1);

  await loseTheSitesData(buyer);

  await enter(buyer, readFileSync(await files[0], "utf8").trim());
  await becomes(buyer, user);
  await buyer.owns("12B", "£900");
});

// Bug 4423.
test("a buyer who has only been given a ticket gets it back with the file that came with the buyer's number", async () => {
  const [buyer, friend] = [await festival.buyer(0), await festival.buyer(0)];
  const user = await friend.page.innerText("#buyer");
  assert.doesNotMatch(await friend.page.innerText("body"), new RegExp(`buyer\\s+${user}\\b`, "i"));
  const download = friend.page.waitForEvent("download");
  await friend.page.getByRole("button", { name: "Show my buyer number" }).click();
  await friend.page.getByText(`Buyer ${user}`, { exact: true }).waitFor();
  await purchase(buyer, "13A", "£950");
  await buyer.page.fill("#tickets input", user);
  await buyer.page.press("#tickets input", "Enter");
  await friend.page.locator("#tickets li", { hasText: "13A" }).waitFor();

  await loseTheSitesData(friend);

  await enter(friend, readFileSync(await (await download).path(), "utf8").trim());
  await becomes(friend, user);
  await friend.owns("13A", "£1,000");
});
