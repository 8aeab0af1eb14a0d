// The buyer's page and the gate's, in Chromium at a phone's size. The tests share one event.

import assert from "node:assert/strict";
import { createHash, sign } from "node:crypto";
import { after, afterEach, before, test } from "node:test";
import { encode, fromHex, toHex } from "@tessellate/client";
import type { BrowserContext, Page } from "playwright-core";
import { device, whenMakingPasskey } from "../../storefront/tests/authenticator.ts";
import { launchChromium } from "../../storefront/tests/chromium.ts";
import { until } from "../drill/crowd.ts";
import { BuyerPage, GatePage } from "../drill/pages.ts";
import { ask } from "../shared/session.ts";
import { buyStanding, openSale, organiser, read, referenceOf } from "./sale.ts";

const [browser, errors] = [await launchChromium(), [] as string[]];
before(openSale);
afterEach(async () => {
  await Promise.all(browser.contexts().map((it) => it.close()));
  assert.deepEqual(errors.splice(0), []);
});
after(() => browser.close());

/** For the tabs of one profile. */
const within = (context: BrowserContext) => ({ ...browser, newPage: () => context.newPage() });
const visit = () => new BuyerPage(organiser, errors).open(browser);

async function joined(card: string, ...presses: (string | RegExp)[]) {
  const buyer = await visit();
  await buyer.giveCard(card, { name: "Ann", email: "ann@example.org" });
  await buyer.sees("Your card is verified");
  for (const button of presses) await buyer.press(button);
  return buyer;
}

/** While it is cut, what the page sends to the network is held back. */
async function linkOf(page: Page) {
  let held: { message: string | Buffer; send: () => void }[] | undefined;
  await page.routeWebSocket("**/v1/socket*", (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((message) =>
      held ? held.push({ message, send: () => server.send(message) }) : server.send(message),
    );
  });
  await page.reload();
  const holds = (method: string) =>
    until("the call", async () => held!.some((it) => new RegExp(`${method}(?!s/)`).test(String(it.message))));
  return {
    holds,
    cut: () => (held = []),
    mend: () => (held!.forEach((it) => it.send()), (held = undefined)),
    /** The call is lost on its way, and the page is reloaded with a good link. */
    async loseCall(method: string, meanwhile = async () => {}) {
      await holds(method);
      const address = page.url();
      await page.goto("about:blank");
      await meanwhile();
      held = undefined;
      await page.goto(address);
    },
  };
}

/** What an authenticator would answer, for a key that no page would ask it about. */
function approveSignIn(privateKey: string, session: string) {
  const sha256 = (...parts: (string | Uint8Array)[]) =>
    parts.reduce((hash, it) => hash.update(it), createHash("sha256")).digest();
  const expires_us = BigInt(Date.now() + 300_000) * 1000n;
  const challenge = sha256(
    "tess/passkey",
    fromHex(`${organiser.welcome.network.id}0100`),
    encode("u64", expires_us),
    fromHex(`00${session}`),
  );
  const client = Buffer.from(
    JSON.stringify({
      type: "webauthn.get",
      challenge: challenge.toString("base64url"),
      origin: organiser.site,
    }),
  );
  const authenticator = Buffer.of(...sha256("localhost"), 5, 0, 0, 0, 0);
  const key = { key: Buffer.from(privateKey, "base64"), format: "der", type: "pkcs8" } as const;
  const signature = sign("sha256", Buffer.concat([authenticator, sha256(client)]), key);
  return {
    expires_us,
    authenticator_data: toHex(authenticator),
    client_data: toHex(client),
    signature: toHex(signature),
  };
}

async function gateWithLink() {
  const gate = await new GatePage(organiser, errors).open(browser, "/gate");
  const link = await linkOf(gate.page);
  return { gate: await gate.become("North"), link };
}

test("the gate's signal is about the last scan, and a scan that it overtook shows its own verdict", async () => {
  const [{ buyer, number }, { gate, link }] = [await buyStanding("5001", "Ann", 3), await gateWithLink()];
  await organiser.run("refund", `summer/${number}/0/1`);
  link.cut();
  // Starting the camera took the focus from the field.
  for (const ticket of [0, 0, 1]) await gate.page.keyboard.type(`${buyer.code(number, 0, ticket)}\n`);
  link.mend();

  await gate.sees(`Earlier, summer/${number}/0/0: ✓ Admit`);
  await gate.page.locator("#signal", { hasText: "Refunded" }).waitFor();
  assert.equal(await gate.page.locator("#earlier li").count(), 1);
  assert.match(await gate.check(buyer.code(number, 0, 2)), /Admit/);
});

test("a scan that a reload interrupted shows its verdict", async () => {
  const [{ buyer, number }, { gate, link }] = [await buyStanding("5003", "Ann", 2), await gateWithLink()];
  assert.match(await gate.check(buyer.code(number, 0, 0)), /Admit/);
  link.cut();
  await gate.page.keyboard.type(`${buyer.code(number, 0, 1)}\n`);
  await link.loseCall("admit");
  await gate.sees("1 admitted on this page");
});

test("a device that gets its account back shows new codes, and the old ones stay void", async () => {
  const [own, borrowed, { gate }] = [
    await joined("5004", /^Field/, /^Pay/),
    await visit(),
    await gateWithLink(),
  ];
  const [copied, account] = [
    await own.page.innerText(".ticket code"),
    await own.page.innerText("#account small"),
  ];
  for (const { page } of [borrowed, own]) {
    await organiser.run("restore", account, (await page.textContent("#device"))!);
    await page.innerText(".ticket code");
  }
  assert.match(await gate.check(copied), /Wrong code/);
  assert.match(await gate.check(await own.page.innerText(".ticket code")), /Admit/);
});

test("a sign-in that goes through only after a reload opens the account", async () => {
  const [phone, laptop] = [await joined("5005", /^Field/, /^Pay/), await visit()];
  const passkeys = await device(phone.page);
  await phone.press("Add a passkey");
  await phone.sees("Added a passkey");
  await (await device(laptop.page)).syncFrom(passkeys);
  await laptop.page.route("**/api/sign-in", () => {});
  const [request] = await Promise.all([
    laptop.page.waitForRequest("**/api/sign-in"),
    laptop.press("Sign in with a passkey"),
  ]);
  await laptop.page.reload();
  await ask(organiser.site, "sign-in", request.postDataJSON());
  await laptop.tickets.waitFor();
});

test("a device leaves an account that a sign-in has given it unasked", async () => {
  const [stranger, newcomer] = [await joined("5013"), await visit()];
  const passkeys = await device(stranger.page);
  await stranger.press("Add a passkey");
  await stranger.sees("Added a passkey");
  const session = (await newcomer.page.textContent("#device"))!;
  const [{ credentialId, privateKey }] = await passkeys.passkeys();
  await ask(organiser.site, "sign-in", {
    buyer: Number((await stranger.page.innerText("#account small")).split("/")[1]),
    session,
    approval: {
      by: Buffer.from(credentialId, "base64").toString("hex"),
      ...approveSignIn(privateKey, session),
    },
  });

  await newcomer.page.locator("#device", { hasNotText: session }).waitFor({ state: "attached" });
  await newcomer.giveCard("5014", { name: "Ann", email: "ann@example.org" });
  await newcomer.sees("It is in this browser only");
});

test("Pay never covers a seat, and is dead in the moment in which it appears, moves or changes", async () => {
  const { page } = await joined("5006", /^Grandstand/, "Row 1, seat 1", "Row 1, seat 1");
  await page.setViewportSize({ width: 390, height: 720 });
  const pay = page.getByRole("button", { name: /^Pay/ });
  for (const name of ["Row 9, seat 4", "Row 9, seat 5", /^Field/, "One more"]) {
    const seen = await page
      .getByRole("button", { name, exact: true })
      .evaluate(async (button: HTMLElement) => {
        scrollTo(0, 0);
        button.click();
        await new Promise<void>((drawn) => queueMicrotask(() => queueMicrotask(drawn)));
        const [pay, chart] = [
          document.querySelector<HTMLButtonElement>("#seats .primary")!,
          document.querySelector(".chart"),
        ];
        return {
          isDead: pay.disabled,
          isClear: pay.getBoundingClientRect().top >= (chart?.getBoundingClientRect().bottom ?? 0),
        };
      });
    assert.deepEqual(seen, { isDead: true, isClear: true }, String(name));
    await pay.click({ trial: true });
  }
});

test("a basket whose seat is taken or whose price rises cannot be paid until the buyer has been told", async () => {
  const ann = await joined("5007", /^Grandstand/, "Row 2, seat 1", "Row 2, seat 2");
  const isTold = async (notice: string) => {
    await ann.sees(notice);
    assert(await ann.page.getByRole("button", { name: /^Pay/ }).isDisabled());
    await ann.press("OK");
  };
  await (await organiser.join("5008")).buyer.order(0, 0, 8950, [21]);
  await isTold("Row 2, seat 2 has been taken.");
  organiser.edit({ price: "189.50" });
  await organiser.run("deploy");
  await isTold("The price has changed from £89.50 to £189.50.");
  await ann.press("Pay £189.50 now");
  await ann.tickets.waitFor();
  organiser.edit({ price: "89.50" });
  await organiser.run("deploy");
});

test("an order that is refused after a reload says why", async () => {
  const ann = await joined("5009");
  const link = await linkOf(ann.page);
  for (const button of [/^Field/, /^Pay/]) await ann.press(button);
  await ann.tickets.waitFor();
  await ann.page.getByRole("button", { name: /^Pay/ }).waitFor({ state: "detached" });
  for (const button of [/^Grandstand/, "Row 3, seat 1"]) await ann.press(button);
  link.cut();
  await ann.press(/^Pay/);
  await link.loseCall(
    "order",
    async () => void (await (await organiser.join("5010")).buyer.order(0, 0, 8950, [40])),
  );
  await ann.sees("Someone else got there first");
});

test("a reload in an outage keeps the tickets and the pending order on the screen", async () => {
  const ann = await joined("5040", /^Field/, /^Pay/);
  const link = await linkOf(ann.page);
  const code = await ann.tickets.locator("code").innerText();
  await ann.page.setViewportSize({ width: 320, height: 568 });
  await ann.press(/^Field/);
  link.cut();
  await ann.press(/^Pay/);
  await link.holds("order");

  await ann.page.reload();

  await Promise.all([ann.sees("may be out of date"), ann.sees("Finishing your last request")]);
  assert.equal(await ann.tickets.locator("code").innerText(), code);
  assert.equal(await ann.page.evaluate("document.documentElement.scrollWidth"), 320);
  link.mend();
  await ann.tickets.nth(1).waitFor();
  await ann.page.getByText("may be out of date").waitFor({ state: "detached" });
});

test("a passkey that is refused changes nothing, and one that is made outlasts the browser's storage", async () => {
  const ann = await joined("5041", /^Field/, /^Pay/);
  await Promise.all([ann.tickets.waitFor(), device(ann.page)]);
  await ann.page.evaluate(`{
    const { credentials } = navigator;
    credentials.create = async () => (delete credentials.create, Promise.reject(new DOMException("", "NotAllowedError")));
    void 0;
  }`);
  await ann.press("Add a passkey");
  await ann.sees("No passkey was used, so nothing changed");
  await ann.press("Add a passkey");
  await ann.sees("Added a passkey");

  await ann.page.goto(`${organiser.site}/style.css`);
  const browser = await ann.page.context().newCDPSession(ann.page);
  await browser.send("Storage.clearDataForOrigin", { origin: organiser.site, storageTypes: "all" });
  await ann.page.goto(organiser.site);

  await ann.sees("Join the queue");
  await ann.press("Sign in with a passkey");
  await ann.tickets.waitFor();
});

test("a card outlasts a provider that fails, and is charged once", async () => {
  const statuses = [500, 429, 503];
  organiser.provider.intercept = () => statuses.shift();
  const charges = organiser.provider.ledger.length;

  const ann = await joined("5042", /^Field/, /^Pay/);

  await ann.sees("Your places are kept meanwhile");
  await ann.tickets.waitFor();
  assert.deepEqual([statuses, organiser.provider.ledger.length], [[], charges + 1]);
});

test("a device that has lost its account with an order unsent can still sign in or join", async () => {
  const ann = await joined("5015");
  const link = await linkOf(ann.page);
  for (const button of [/^Field/, /^Pay/]) await ann.press(button);
  await ann.tickets.waitFor();
  await ann.page.getByRole("button", { name: /^Pay/ }).waitFor({ state: "detached" });
  await ann.press(/^Field/);
  const account = await ann.page.innerText("#account small");
  link.cut();
  await ann.press(/^Pay/);
  await link.loseCall(
    "order",
    async () => void (await organiser.run("restore", account, toHex(organiser.device().key))),
  );
  await ann.page.getByRole("button", { name: "Sign in with a passkey" }).click({ trial: true });
});

test("a card that is verified after going back is said not to be taken", async () => {
  const ann = await joined("5011");
  await ann.page.goBack();
  await ann.page.getByLabel("Card number").fill("5012");
  await ann.press("Verify card");
  await ann.sees("That card was not taken");
});

// Bug 1524.
test("a scan that a closed tab has left shows its verdict in the tab that sends it", async () => {
  const [{ buyer, number }, context] = [await buyStanding("5016", "Ann", 3), await browser.newContext()];
  const open = () => new GatePage(organiser, errors).open(within(context), "/gate");
  const [closed, other] = [await open(), await open()];
  const link = await linkOf(closed.page);
  await closed.become("North");
  assert.match(await closed.check(buyer.code(number, 0, 0)), /Admit/);
  await other.sees("Ready");
  const held = link.cut();
  await closed.page.keyboard.type(`${buyer.code(number, 0, 1)}\n`);
  await until("the scan", async () => held.some(({ message }) => String(message).includes("admit")));
  await closed.page.close();

  await other.page.getByLabel("Ticket code").fill(buyer.code(number, 0, 2));
  await other.press("Check");

  await other.sees(`Earlier, summer/${number}/0/1: ✓ Admit`);
});

// Bugs 896 and 900.
test("a decline stays in sight after a later order, and its advice goes with its card", async () => {
  const ann = await joined("50170002", /^Grandstand/, "Row 4, seat 1", /^Pay/);
  await ann.sees("You can use another card");
  await ann.page.locator("summary", { hasText: "Use another card" }).click();
  await ann.giveCard("5018", { name: "Ann", email: "ann@example.org" });
  await ann.sees("Your card is verified");
  for (const button of [/^Field/, /^Pay/]) await ann.press(button);
  await ann.tickets.waitFor();

  assert.match(
    await ann.page.innerText("#tickets"),
    /declined for £89.50.*Row 4, seat 1\)\.\s*(?!\s*You can)/,
  );
});

// Bugs 888 and 900.
test("a page says that the organiser has withdrawn a ticket, or moved its account", async () => {
  const ann = await joined("5019", /^Field/, /^Pay/);
  await ann.tickets.waitFor();
  const account = await ann.page.innerText("#account small");
  organiser.provider.intercept = () => 402;
  await organiser.run("refund", `${account}/0/0`);
  await ann.sees("Withdrawn by the organiser");
  organiser.provider.intercept = undefined;
  assert.equal(await ann.tickets.count(), 0);

  await organiser.run("restore", account, toHex(organiser.device().key));
  await ann.sees("Your account has moved to another device");
});

/** One buyer, with a ticket, in two tabs. The first has a link that can be cut. */
async function twoTabs(card: string) {
  const profile = within(await browser.newContext({ locale: "en-GB" }));
  const first = await new BuyerPage(organiser, errors).open(profile);
  await first.giveCard(card, { name: "Ann", email: "ann@example.org" });
  await first.sees("Your card is verified");
  const link = await linkOf(first.page);
  for (const button of [/^Field/, /^Pay/]) await first.press(button);
  await first.tickets.waitFor();
  await first.page.locator("#status[data-state=none]").waitFor({ state: "attached" });
  const second = await new BuyerPage(organiser, errors).open(profile);
  await second.tickets.waitFor();
  return { first, second, link, number: (await first.page.innerText("#account small")).split("/")[1] };
}

const isHeld = (held: { message: string | Buffer }[], method: RegExp) =>
  until("the call", async () => held.some(({ message }) => method.test(String(message))));

// Bug 2000.
test("Pay buys its own basket, and not one that a closed tab has left", async () => {
  const { first, second, link, number } = await twoTabs("5020");
  for (const button of [/^Field/, "One more"]) await first.press(button);
  const held = link.cut();
  await first.press("Pay £91.98 now");
  await isHeld(held, /order(?!s\/)/);
  await first.page.close();

  for (const button of [/^Field/, "Pay £45.99 now"]) await second.press(button);

  await second.tickets.nth(1).waitFor();
  const references = Array.from(Array(read("accounts", number).orders).keys(), (it) =>
    referenceOf(Number(number), it),
  );
  const paid = organiser.provider.ledger.filter((it) => references.includes(it.reference));
  assert.deepEqual(
    paid.map((it) => it.amount),
    [4599, 4599],
  );
});

// Bug 2001.
test("of two tabs that scan one code, only one admits, and a new tab only lists their scans", async () => {
  const [{ buyer, number }, profile] = [
    await buyStanding("5021", "Ann", 3),
    within(await browser.newContext()),
  ];
  const open = () => new GatePage(organiser, errors).open(profile, "/gate");
  const [first, second] = [await open(), await open()];
  const link = await linkOf(first.page);
  await first.become("North");
  assert.match(await first.check(buyer.code(number, 0, 0)), /Admit/);
  await second.sees("Ready");
  const scanWithoutSignal = async (ticket: number) => {
    const held = link.cut();
    await first.page.keyboard.type(`${buyer.code(number, 0, ticket)}\n`);
    await isHeld(held, /admit/);
  };

  await scanWithoutSignal(1);
  assert.match(await second.check(buyer.code(number, 0, 1)), /Already used/);
  link.mend();
  await first.sees("2 admitted on this page");

  await scanWithoutSignal(2);
  const third = await open();
  await third.sees(`Earlier, summer/${number}/0/2: ✓ Admit`);
  await third.sees("0 admitted on this page");
});

// Bug 2002.
test("a second tab does not replace a passkey whose call is stored", async () => {
  const { first, second, link, number } = await twoTabs("5022");
  const [one, two] = [await device(first.page), await device(second.page)];
  let held: ReturnType<typeof link.cut> | undefined;
  await whenMakingPasskey(first.page, () => void (held = link.cut()));
  await first.page.bringToFront();
  await first.press("Add a passkey");
  await isHeld(await until("the passkey", async () => held), /add_passkey/);
  await two.syncFrom(one);
  await first.page.close();

  await second.page.bringToFront();
  await second.press("Add a passkey");

  await second.sees("A passkey opens it on another device");
  const { keys } = await until("the cell's passkey", async () => read("passkeys", number));
  assert.equal(Buffer.from((await two.passkeys())[0].credentialId, "base64").toString("hex"), keys[0].id);
});

// Bug 2002.
test("nor one whose call is not signed yet", async () => {
  const { first, second } = await twoTabs("5023");
  const two = await device(second.page);
  let isMaking = false;
  await whenMakingPasskey(first.page, () => new Promise(() => (isMaking = true)));
  await first.page.bringToFront();
  await first.press("Add a passkey");
  await until("the prompt", async () => isMaking);

  await second.page.bringToFront();
  await second.press("Add a passkey");

  assert.match(await second.page.innerText("#status:has(button)"), /Another tab is adding a passkey/);
  assert.deepEqual(await two.passkeys(), []);
});

const changeCard = async (tab: BuyerPage, card: string) => {
  await tab.page.locator("summary", { hasText: "Use another card" }).click();
  await tab.giveCard(card, { name: "Anne", email: "new@example.org" });
};

/** The office hears of no card from this profile until the function is called. */
async function holdCards({ page }: BuyerPage) {
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  await page
    .context()
    .route("**/api/enrol", (route) => released.then(() => route.continue()).catch(() => {}));
  return release;
}

// Bug 3060.
test("a card that is refused is said to be, though the page also finishes a left order", async () => {
  const [{ first, second, link }] = [await twoTabs("5024"), await organiser.join("5025")];
  await first.press(/^Field/);
  const held = link.cut();
  await first.press(/^Pay/);
  await isHeld(held, /order(?!s\/)/);
  await first.page.close();
  const release = await holdCards(second);

  await changeCard(second, "5025");
  await second.tickets.first().waitFor();
  assert.equal(await second.page.innerText("#status"), "Checking your card…");
  release();

  await second.tickets.nth(1).waitFor();
  assert.match(await second.page.innerText("#status:has(button)"), /That card already has a place/);
  await second.sees("You pay with your card ending in 5024");
});

// Bug 3060.
test("no tab pays while another changes the card, even a closed one, and Pay names the card", async () => {
  const { first, second } = await twoTabs("5026");
  await first.press(/^Field/);
  const [release, pay] = [await holdCards(second), first.page.getByRole("button", { name: /^Pay/ })];
  await pay.click({ trial: true });

  await changeCard(second, "50270002");
  await first.sees("Checking your card…");
  await second.page.close();
  assert(await pay.isDisabled());
  release();

  await first.page.locator("#seats", { hasText: "card ending in 0002, as Anne (new@example.org)" }).waitFor();
  await pay.click();
  await first.sees("Your card was declined");
});

// Bug 3034.
test("a new card outlasts a proxy's errors", async () => {
  const ann = await joined("5030");
  const errors = [
    { status: 429, json: { error: "slow down" } },
    { status: 408, json: { error: "too slow" } },
    { status: 403, json: { message: "blocked" } },
  ];
  await ann.page.route("**/api/enrol", (route) =>
    errors.length ? route.fulfill(errors.shift()) : route.continue(),
  );

  await changeCard(ann, "5031");

  assert.match(await ann.page.innerText("#status:has(button)"), /Your card is verified/);
  await ann.sees("You pay with your card ending in 5031");
});

// Bug 3036.
test("of several open card forms, each card gets the name from its own, even in a new tab", async () => {
  const profile = within(await browser.newContext());
  const begin = async (name: string) => {
    const tab = await new BuyerPage(organiser, errors).open(profile);
    await tab.page.getByLabel("Name").fill(name);
    await tab.page.getByLabel("E-mail").fill(`${name}@example.org`);
    await tab.press("Verify a card and join");
    await tab.page.getByLabel("Card number").waitFor();
    return tab;
  };
  const [ann, bob] = [await begin("Ann"), await begin("Bob"), await begin("Cy")];
  const verify = async (tab: BuyerPage, card: string) => {
    await tab.page.getByLabel("Card number").fill(card);
    await tab.press("Verify card");
    return tab.page.locator("#account .card", { hasText: `ending in ${card}` }).innerText();
  };

  assert.match(await verify(ann, "5032"), /as Ann \(Ann@example.org\)/);
  const fresh = await new BuyerPage(organiser, errors).open(profile);
  await fresh.page.goto(bob.page.url());
  assert.match(await verify(fresh, "5033"), /as Bob \(Bob@example.org\)/);
});

// Bug 3061.
test("a code that stays in the camera is one scan, whose verdict is listed until later scans", async () => {
  const [ann, { gate }] = [await joined("5028", /^Field/, /^Pay/), await gateWithLink()];
  const picture = `createImageBitmap(new Blob([Uint8Array.of(${[...(await ann.qrCode(0))]})]))`;
  const holdUp = () => gate.page.evaluate(`${picture}.then((it) => void (window.heldUp = it))`);
  await holdUp();
  await gate.sees("1 admitted on this page");
  await gate.page.evaluate(
    "{ const now = performance.now.bind(performance); performance.now = () => now() + 120_000; }",
  );
  await gate.page.waitForTimeout(4_000);
  assert.match(await gate.page.innerText("#signal"), /Ready/);
  assert.match(await gate.page.innerText("#earlier"), /✓ Admit/);

  await until("a second scan", async () => {
    await gate.page.evaluate("window.heldUp = undefined");
    await gate.page.waitForTimeout(4_000);
    await holdUp();
    await gate.page.waitForTimeout(1_000);
    return /Already used/.test(await gate.page.innerText("#signal"));
  });
});

// Bug 3063.
test("a corrected date or a sleep does not hold back a buyer's turn", async () => {
  const ann = await joined("5029");
  for (const [dateMs, monotonicMs] of [
    [-3_600_000, 0],
    [3_600_000, -3_600_000],
  ]) {
    await ann.page.evaluate(`{
      const [date, monotonic] = [Date.now, performance.now.bind(performance)];
      [Date.now, performance.now] = [() => date() + ${dateMs}, () => monotonic() + ${monotonicMs}];
    }`);
    await ann.page.waitForTimeout(1_000);
    await ann.sees("It is your turn");
  }
});
