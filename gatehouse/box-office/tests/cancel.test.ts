// What the report and the pages say of a cancelled event.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launchChromium } from "../../storefront/tests/chromium.ts";
import { until } from "../drill/crowd.ts";
import { BuyerPage, GatePage } from "../drill/pages.ts";
import { openSale, organiser, read } from "./sale.ts";

const browser = await launchChromium();
before(openSale);
after(() => browser.close());

// Bug 3062.
test("the report fails until every refund is paid, and no page promises entry", async () => {
  const [ann, gate] = [
    await new BuyerPage(organiser, []).open(browser),
    await new GatePage(organiser, []).open(browser, "/gate"),
  ];
  await gate.become("North");
  await ann.giveCard("4111", { name: "Ann", email: "ann@example.org" });
  await ann.sees("Your card is verified");
  for (const button of [/^Field/, "One more", /^Pay/]) await ann.press(button);
  await ann.tickets.nth(1).waitFor();
  organiser.provider.intercept = ({ charge }) => (charge ? 402 : 422);
  for (const button of [/^Field/, /^Pay/]) await ann.press(button);
  await ann.sees("Your places are kept");
  const isRefunds = (state: string) => async () =>
    read("orders", "[0,0]").tickets.every((it: { refund: string }) => it.refund === state);

  await organiser.run("cancel", "--confirm");
  await until("the rejections", isRefunds("Rejected"));

  await assert.rejects(organiser.run("report"), {
    code: 4,
    message: /rejected: 2, for £91.98.*`gatehouse cancel --confirm` again.*\n.*Charges without a verdict: 1/,
  });
  await ann.sees("Your order of £45.99 is cancelled");
  assert.doesNotMatch(await ann.page.innerText("body"), /admits one|places are kept|can be returned/);
  await gate.page.locator("#signal", { hasText: "Cancelled" }).waitFor();
  assert.match((await organiser.run("deploy")).stdout, /CANCELLED/);

  organiser.provider.intercept = undefined;
  await organiser.run("cancel", "--confirm");
  await organiser.killServer();
  await organiser.serve();
  await until("the refunds", isRefunds("Refunded"));
  await until("the last refund", async () => read("orders", "[0,1]").tickets[0].refund === "Refunded");
  assert.match((await organiser.run("report")).stderr, /is £0.00.\nThe provider agrees/);
});
