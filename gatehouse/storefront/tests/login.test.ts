// Passkeys, with Chromium's virtual authenticator, and sealed addresses.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { cellName } from "@tessellate/client";
import type { Page } from "playwright-core";
import { device } from "./authenticator.ts";
import { BINARIES, Festival, signal, type Buyer } from "./festival.ts";

const festival = new Festival();
before(() => festival.open());
afterEach(() => festival.clear());
after(() => festival.close());

async function press(page: Page, button: string, result: RegExp) {
  await page.locator("#login").getByRole("button", { name: button }).first().click();
  const status = page.locator("#login [aria-live]:is([data-state=done], [data-state=refused])");
  assert.match((await status.textContent())!, result);
}

async function signIn(page: Page, user: string) {
  await Promise.all([page.waitForEvent("load"), page.click("#login >> text=Sign in with a passkey")]);
  await page.locator("#buyer").getByText(user, { exact: true }).waitFor();
}

async function purchase(buyer: Buyer, seat: string, result: RegExp) {
  await buyer.choose(seat);
  assert.match(await buyer.receipt(), /^Held/);
  await buyer.buy(seat);
  assert.match(await buyer.receipt(), result);
}

async function buyerWithPasskey(seat: string) {
  const buyer = await festival.buyer(0);
  const [user, laptop] = [await buyer.page.innerText("#buyer"), await device(buyer.page)];
  await purchase(buyer, seat, /^Bought/);
  await press(buyer.page, "Passkeys and e-mail", /^$/);
  await press(buyer.page, "Add a passkey", /^Added/);
  return { buyer, user, laptop };
}

test("a second browser signs in with a passkey, sees the tickets, and revokes the first", async () => {
  const [{ buyer, user, laptop }, other] = [await buyerWithPasskey("1A"), await festival.buyer(0)];
  await (await device(other.page)).syncFrom(laptop);
  await buyer.choose("1C");
  await buyer.sees("1C", "held");
  const gate = signal();
  const { caught } = buyer.stopCallsUntil(gate.promise);
  await buyer.buy("1C");
  await caught;

  await signIn(other.page, user);

  gate.give();
  assert.match(await buyer.receipt(), /does not open that account/);
  await other.owns("1A", "£950");
  assert(await other.page.isHidden("#signed-out"));
  await purchase(other, "1B", /^Bought/);
  await buyer.page.locator("#signed-out").waitFor();
  // Bug 3032.
  assert.doesNotMatch(await buyer.page.innerText("aside"), /Show my code|Get a recovery code/);
  for (const control of ["#seat-1E", "header button", "#tickets button"])
    assert(await buyer.page.locator(control).first().isDisabled(), control);

  await signIn(buyer.page, user);
  await other.page.locator("#signed-out").waitFor();
  await purchase(buyer, "1D", /^Bought/);
  await buyer.owns("1B", "£850");
});

test("a sign-in whose answer a reload cuts off leaves the account's key in the browser", async () => {
  const [{ user, laptop }, { page }] = [await buyerWithPasskey("5A"), await festival.buyer(0)];
  await (await device(page)).syncFrom(laptop);
  const answered = new Promise((resolve) => page.route("**/sign-in", (route) => route.fetch().then(resolve)));
  await page.click("#login >> text=Sign in with a passkey");
  await answered;

  await page.reload();

  await page.getByText(`Switch to buyer ${user}`).dispatchEvent("click");
  await page.locator("#buyer").getByText(user, { exact: true }).waitFor();
});

test("a shop that has no room for a new buyer still takes a passkey, but no forged one", async () => {
  const { buyer, user, laptop } = await buyerWithPasskey("2A");
  const page = await festival.visit("", async (page) => {
    await page.route("**/enrol", (route) => route.fulfill({ status: 403, body: "no room" }), { times: 1 });
  });
  const forger = await device(page);
  await press(page, "Sign in with a passkey", /No passkey was used/);
  await forger.syncFrom(laptop);
  await forger.forge();
  await press(page, "Sign in with a passkey", /BadSignature/);
  await purchase(buyer, "2B", /^Bought/);
  await forger.lose();

  await (await device(page)).syncFrom(laptop);

  await signIn(page, user);
});

test("a second passkey needs the first one's approval, and can remove that one once it is lost", async () => {
  const { buyer, user, laptop } = await buyerWithPasskey("3A");
  const [{ page }, thief] = [buyer, await festival.buyer(0)];
  await (await device(thief.page)).syncFrom(laptop);
  await press(page, "Add a passkey", /has a passkey for this account already/);
  const spare = await device(page, "usb");
  await laptop.touch(false);
  // The page asks for the time between making the new passkey and having the old one approve it.
  await page.route(
    "**/time_ms",
    (route) =>
      spare
        .touch(false)
        .then(() => laptop.touch(true))
        .then(() => route.continue()),
    { times: 1 },
  );

  await press(page, "Add a passkey", /^Added/);
  await laptop.lose();
  await spare.touch(true);
  await press(page, "Remove", /^Removed/);

  assert.equal(await page.locator("#login li").count(), 1);
  await press(thief.page, "Sign in with a passkey", /UnknownPasskey/);
  await signIn(page, user);
});

test("no node's disk holds a buyer's address, and the shop reads it only until it destroys that buyer's key", async () => {
  const [{ page }, address] = [await festival.buyer(0), `"=1<b>"planted-ü@example.org`];
  const user = await page.innerText("#buyer");
  const tess = (...words: string[]) =>
    JSON.parse(
      execFileSync(join(BINARIES, "tess"), ["--json", `--dir=${festival.folder}`, ...words], {
        encoding: "utf8",
      }),
    );
  const contact = () => tess("read", cellName(festival.venue.walletOf(+user)), "contacts", user).value;
  const filesWith = (text: string) =>
    spawnSync("grep", ["-rlsF", "-D", "skip", text, festival.folder], { encoding: "utf8" }).stdout.split("\n")
      .length - 1;
  await press(page, "Passkeys and e-mail", /^$/);

  await page.fill("#login input", address);
  await press(page, "Save", /^Saved/);

  assert.deepEqual(contact(), { person: user, value: address });
  // The site's origin went to the same wallet in the clear.
  assert(filesWith(new URL(festival.url).origin) >= 13);
  assert.equal(filesWith("planted"), 0);
  tess("--tenant=1000", "sealing", "destroy", user, "--confirm");
  assert.deepEqual(Object.keys(contact()).sort(), ["of", "sealed"]);
});

// Bug 2002.
test("a second tab does not replace a passkey that a closed one has left on its way", async () => {
  const { buyer } = await festival.buyerOn("passkeys", 0);
  await buyer.sees("6A", "free");
  const closed = await festival.tabBeside(buyer, 0);
  const [one, two] = [await device(closed.page), await device(buyer.page)];
  for (const { page } of [buyer, closed]) await press(page, "Passkeys and e-mail", /^$/);
  const { caught } = closed.stopCallsUntil(signal().promise);
  await closed.page.click("text=Add a passkey");
  await caught;
  await two.syncFrom(one);
  await closed.page.close();
  // The browser frees a closed tab's lock a moment later.
  await buyer.page.evaluate(`navigator.locks.request("tessellate-adding-passkey", () => {})`);

  await press(buyer.page, "Add a passkey", /has a passkey for this account already/);
});

// Bug 4074.
test("once the account has moved, a held seat's Buy looks disabled", async () => {
  const [{ buyer, user, laptop }, other] = [await buyerWithPasskey("9A"), await festival.buyer(0)];
  await (await device(other.page)).syncFrom(laptop);
  await buyer.choose("9B");
  await buyer.sees("9B", "held");

  await signIn(other.page, user);

  await buyer.page.locator("#buy:disabled").waitFor();
  await buyer.page.waitForFunction(`getComputedStyle(document.getElementById("buy")).opacity < 0.5`);
});
