// A page that waits for its turn, in Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";
import { launchChromium } from "../../storefront/tests/chromium.ts";
import { until } from "../drill/crowd.ts";
import { BuyerPage } from "../drill/pages.ts";
import { organiser } from "./sale.ts";

test("a waiting page has no connection, and a server that relays old or false proofs cannot keep it from its turn", async (t) => {
  organiser.edit({ opens: "2031-01-01 10:00:00" });
  await organiser.run("deploy");
  await organiser.serve();
  const [browser, errors] = [await launchChromium(), [] as string[]];
  t.after(() => browser.close());
  const ann = await new BuyerPage(organiser, errors).open(browser);
  await ann.giveCard("4242", { name: "Ann", email: "ann@example.org" });
  await ann.sees("You are in the draw");
  await until("the page to rest", async () => ann.openSockets === 0);

  organiser.edit({ venue: '"Another field"' });
  await organiser.run("deploy");
  await ann.sees("Another field");
  const old = Buffer.from(await (await fetch(`${organiser.site}/api/event`)).arrayBuffer());
  const lies = [old, old.map((byte, at) => byte + Number(at === old.length - 1)) as Buffer];
  await ann.page.route("**/api/event", (route) => route.fulfill({ body: lies.reverse()[0] }));
  organiser.edit({ opens: new Date().toISOString() });
  await organiser.run("deploy");

  await ann.sees("It is your turn");
  for (const button of [/^Field/, /^Pay/]) await ann.press(button);
  await ann.tickets.waitFor();
  assert.deepEqual(errors, []);
});
