// What a buyer's page says and keeps when an outage begins at each step of a visit, in Chromium.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { launchChromium } from "../../storefront/tests/chromium.ts";
import { Reader } from "../command/reader.ts";
import { until } from "../drill/crowd.ts";
import { BuyerPage, GatePage } from "../drill/pages.ts";
import { openSale, organiser, read, referenceOf } from "./sale.ts";

const [browser, errors] = [await launchChromium(), [] as string[]];
const ANN = { name: "Ann", email: "ann@example.org" };
let firstSeenUs: number;
before(async () => {
  await openSale();
  firstSeenUs = (await organiser.device().cell.read([])).stamp.timeUs;
});
afterEach(async () => {
  await Promise.all(browser.contexts().map((it) => it.close()));
  assert.deepEqual(errors.splice(0), []);
});
after(() => browser.close());

/** While the network is out, no socket carries anything, and the server can give no pass and no proof. */
async function joined(card: string) {
  const [ann, network] = [await new BuyerPage(organiser, errors).open(browser), { isOut: false }];
  const sockets: { close(): void }[] = [];
  await ann.page.context().routeWebSocket("**/v1/socket*", (socket) => {
    sockets.push(socket);
    if (!network.isOut) socket.connectToServer();
  });
  await ann.page
    .context()
    .route(/api\/(pass|event)$/, (route) =>
      network.isOut ? route.fulfill({ status: 503 }) : route.continue(),
    );
  await ann.giveCard(card, ANN);
  await ann.sees("Your card is verified");
  const number = Number((await ann.page.innerText("#account small")).split("/")[1]);
  const setOut = (isOut: boolean) => ((network.isOut = isOut), sockets.splice(0).forEach((it) => it.close()));
  return { ann, number, setOut };
}

function assertChargedOnce(number: number) {
  const charges = organiser.provider.ledger.filter((it) => it.reference === referenceOf(number, 0));
  assert.deepEqual([read("accounts", String(number)).orders, charges.length], [1, 1]);
}

/** The page then has no pass and no nonce. */
async function payAfterAReloadInAnOutage(card: string) {
  const { ann, number, setOut } = await joined(card);
  await ann.sees("It is your turn");
  setOut(true);
  await ann.page.reload();
  for (const button of [/^Field/, /^Pay/]) await ann.press(button);
  return { ann, number, setOut };
}

// Bug 4018.
test("an order that could not be signed yet outlasts a reload, and is placed once", async () => {
  const { ann, number, setOut } = await payAfterAReloadInAnOutage("6001");
  await ann.sees("Placing your order");

  await ann.page.reload();
  await ann.sees("Finishing your last request");
  setOut(false);

  await ann.tickets.waitFor();
  assertChargedOnce(number);
});

test("and an outage that is longer than any one request waits", async () => {
  const { ann, number, setOut } = await payAfterAReloadInAnOutage("6002");
  await ann.sees("Placing your order");

  await ann.page.evaluate(
    "{ const now = performance.now.bind(performance); performance.now = () => now() + 61_000; }",
  );
  await ann.page.waitForTimeout(5_000);
  assert.equal(await ann.page.innerText("#status"), "Placing your order…");
  setOut(false);

  await ann.tickets.waitFor();
  assertChargedOnce(number);
});

// Bug 4420.
test("so does the return of a ticket", async () => {
  const { ann, number, setOut } = await joined("6013");
  for (const button of [/^Field/, /^Pay/]) await ann.press(button);
  await ann.tickets.waitFor();
  setOut(true);
  await ann.page.reload();
  await ann.press("Return for a refund");
  await ann.sees("Returning the ticket");

  await ann.page.reload();
  await ann.sees("Finishing your last request");
  setOut(false);

  await ann.sees(/^Refunded$/);
  assert.equal(read("accounts", String(number)).tickets, 0);
});

test("an order that cannot be stored is said not to be placed", async () => {
  const { ann, number } = await joined("6003");
  await ann.page.evaluate(`{
    const { setItem } = Storage.prototype;
    Storage.prototype.setItem = function (item, value) {
      if (item.includes("unsent-order")) throw new DOMException("full", "QuotaExceededError");
      setItem.call(this, item, value);
    };
    void 0;
  }`);

  for (const button of [/^Field/, /^Pay/]) await ann.press(button);

  await ann.sees("it was not placed, and nothing was charged");
  assert.equal(read("accounts", String(number)).orders, 0);
});

// Bugs 4025 and 4074.
test("going back gives no abandoned card again, and repeats no refusal", async () => {
  const { ann } = await joined("6004");
  const give = async (card: string) => {
    await ann.page.locator("summary", { hasText: "Use another card" }).click();
    await ann.giveCard(card, { name: `Ann ${card}`, email: ANN.email });
  };
  const posts: string[] = [];
  await ann.page.route("**/api/enrol", (route) => {
    posts.push(route.request().postDataJSON().contact.name);
    return posts.length > 1 ? route.continue() : route.fulfill({ status: 403, json: { error: "Refused." } });
  });
  await give("6005");
  await ann.sees("Refused.");
  await give("6006");
  await ann.sees("card ending in 6006");

  for (const _ of [1, 2]) await ann.page.goBack();

  await ann.sees("card ending in 6006");
  assert.deepEqual([await ann.page.innerText("#status"), posts], ["", ["Ann 6005", "Ann 6006"]]);
});

// Bug 4087.
test("an erased buyer's page shows no name and no card, until another is given", async () => {
  const { ann, number } = await joined("6007");
  await ann.sees("card ending in 6007");

  await organiser.run("forget", `summer/${number}`, "--confirm");

  await ann.sees("The organiser has erased your card");
  assert.doesNotMatch(
    await ann.page.evaluate<string>("JSON.stringify(localStorage) + document.body.innerText"),
    /ann@/,
  );
  await ann.page.locator("summary", { hasText: "Use another card" }).click();
  await ann.giveCard("6007", ANN);
  await ann.sees("card ending in 6007");
});

// Bug 3036.
test("the name and address of an abandoned form are gone a day later", async () => {
  const { page } = await new BuyerPage(organiser, errors).open(browser);
  await page.evaluate(`for (const hours of [1, 25])
    localStorage.setItem("gatehouse.contactcard-" + hours, JSON.stringify({ name: "Ann", begunMs: Date.now() - hours * 3_600_000 }))`);

  await page.reload();

  await page.locator("#join").waitFor();
  const forms = await page.evaluate(`Object.keys(localStorage).filter((it) => it.includes("contact"))`);
  assert.deepEqual(forms, ["gatehouse.contactcard-1"]);
});

// Bug 3036. The name is the longest that the form takes, in characters of three bytes.
test("without any visit, what the browser keeps of an abandoned form cannot be read a day later", async () => {
  const tab = await new BuyerPage(organiser, errors).open(browser);
  const [{ page }, name, email] = [tab, "安".repeat(100), `${"a".repeat(242)}@example.org`];
  await page.getByLabel("Name").fill(name);
  await page.getByLabel("E-mail").fill(email);
  await tab.press("Verify a card and join");
  await page.getByLabel("Card number").waitFor();

  const { cookies, origins } = await page.context().storageState();

  const kept = JSON.stringify([cookies, origins]);
  for (const text of [name, email])
    assert(
      !kept.includes(text) && !kept.includes(Buffer.from(text).toString("hex")),
      "the contact can be read",
    );
  assert.equal(cookies.length, 1);
  assert(Math.abs(cookies[0].expires - Date.now() / 1000 - 86_400) < 600, "the pad outlasts the day");
  await page.getByLabel("Card number").fill("6036");
  await tab.press("Verify card");
  assert((await page.locator("#account .card").innerText()).includes(`as ${name} (${email})`));
});

// Bug 4074.
test("a page whose script is lost says so, and one whose style sheet is lost asks again", async () => {
  const { page } = await new BuyerPage(organiser, errors).open(browser);
  for (const file of ["shop.js", "style.css"])
    await page.route(`**/${file}`, (route) => route.abort(), { times: file === "shop.js" ? 1 : 2 });
  await page.reload();

  await page.getByRole("link", { name: "try again" }).click();

  await until("the style", () =>
    page.evaluate(`getComputedStyle(document.documentElement).getPropertyValue("--is-styled")`),
  );
  assert.equal(await page.locator("#loading").count(), 0);
});

// Bug 3035.
test("a copy that the camera sees straight after its original is not shown an admission", async () => {
  const [{ ann }, gate] = [
    await joined("6014"),
    await new GatePage(organiser, errors).open(browser, "/gate"),
  ];
  await gate.become("South");
  for (const button of [/^Field/, /^Pay/]) await ann.press(button);
  const picture = await ann.qrCode(0);
  assert.match(await gate.check(picture), /Admit/);
  await gate.page.evaluate(`(async () => {
    for (let frame = 0; frame < 8; frame++)
      await new Promise((next) => document.querySelector("video").requestVideoFrameCallback(next));
  })()`);

  // A busy machine may take so long that the copy is scanned anew.
  assert.match(await gate.check(picture), /Scanned already|Already used/);
});

// Bug 4056. A height that the chain is far below is all that a restore leaves in a browser.
test("after a restore, a page and a gate say so and go on with their keys", async () => {
  const [{ ann }, gate] = [
    await joined("6012"),
    await new GatePage(organiser, errors).open(browser, "/gate"),
  ];
  await gate.become("North");
  for (const button of [/^Field/, /^Pay/]) await ann.press(button);
  const code = await ann.tickets.locator("code").innerText();

  for (const { page } of [ann, gate])
    await page.evaluate(
      `for (const item of Object.keys(localStorage)) if (item.endsWith(".seen.0")) localStorage.setItem(item, "999999999")`,
    );

  await Promise.all([ann, gate].map((it) => it.sees("The network was restored from a backup")));
  assert.match(await gate.check(code), /Admit/);
  await ann.press("Understood");
  await ann.page.locator("[role=alert]").first().waitFor({ state: "detached" });
});

// Bug 4722.
test("the notice repeats the results that its reload has wiped", async () => {
  const [{ ann }, gate] = [
    await joined("6022"),
    await new GatePage(organiser, errors).open(browser, "/gate"),
  ];
  await gate.become("West");
  for (const button of [/^Field/, /^Pay/]) await ann.press(button);
  assert.match(await gate.check(await ann.tickets.locator("code").innerText()), /Admit/);
  await ann.page.goto(`${organiser.site}/card-0?setup=unknown`);
  await ann.sees("That card was not taken");

  for (const { page } of [ann, gate]) await page.evaluate(`localStorage.setItem("gatehouse.restores", "1")`);

  await gate.page.locator("#restored", { hasText: /summer\/\d+\/0\/0: Admit/ }).waitFor();
  await ann.page.locator("#restored", { hasText: "That card was not taken" }).waitFor();
  await gate.press("Understood");
  await gate.page.locator("#restored").waitFor({ state: "detached" });
});

// The chain's first gap ends at its first block, so a block of 1970 is one that it has lost.
test("so does one that first looks when the new chain has passed its height, but not one that was only away", async () => {
  const gate = await new GatePage(organiser, errors).open(browser, "/gate");
  const item = `Object.keys(localStorage).find((it) => it.includes("last-block"))`;
  const comeBackFrom = async (timeUs: number) => {
    await until("the note", () => gate.page.evaluate(item));
    await gate.page.goto(`${organiser.site}/style.css`);
    await gate.page.evaluate(`localStorage.setItem(${item}, '{"timeUs": ${timeUs}, "hasStake": true}')`);
    await gate.page.goto(`${organiser.site}/gate`);
  };
  await comeBackFrom(firstSeenUs);
  await until("the next note", () =>
    gate.page.evaluate(`JSON.parse(localStorage.getItem(${item})).timeUs > ${firstSeenUs}`),
  );
  assert.equal(await gate.page.locator("#restored").count(), 0);

  await comeBackFrom(1);

  await gate.sees("The network was restored from a backup");
});

test("so does a server, but not one whose read has failed for another reason", async () => {
  const open = () => organiser.device().cell;
  const reader = new Reader(open);
  const first = reader.cell;
  await first.read([first.value("terms")]);
  await reader.lookForRestore();
  assert.equal(reader.cell, first);

  first.client.see(0, 999_999_999);
  await reader.lookForRestore();

  assert.equal((await reader.cell.read([reader.cell.value("terms")])).values[0]!.id, "summer");
});

// Bug 4073.
test("the event's proof is not asked for while `Retry-After` lasts", async (t) => {
  const session = organiser.device();
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const limited = async () => new Response("", { status: 429, headers: { "retry-after": "12" } });
  const { mock } = t.mock.method(globalThis, "fetch", limited);
  const asked = [];

  for (nowMs of [0, 11_000, 12_000]) {
    await assert.rejects(session.fetchEventProof(new AbortController().signal));
    asked.push(mock.callCount());
  }

  assert.deepEqual(asked, [1, 1, 2]);
});

// Bugs 4017 and 4026. It slows the queue, so it comes last.
test("a page that rests says how old its account is, and one that wakes in an outage that it is out of date", async () => {
  organiser.edit({ buyers_per_minute: 1 });
  await organiser.run("deploy");
  for (const card of ["6008", "6009", "6010"]) await organiser.join(card);
  const { ann, setOut } = await joined("6011");
  await ann.sees("Your account and tickets are shown as of");
  await until("the page to rest", async () => ann.openSockets === 0);
  await ann.page.context().unroute(/api\/(pass|event)$/);

  setOut(true);
  await ann.press("Check now");

  await ann.sees("may be out of date");
  setOut(false);
  await ann.sees("Your account and tickets are shown as of");
});
