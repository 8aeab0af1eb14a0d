// An event moves to another network in the middle of its sale.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { move } from "../../../sdk/typescript/tests/move.ts";
import { scratch, TESS } from "../../../sdk/typescript/tests/network.ts";
import { device } from "../../storefront/tests/authenticator.ts";
import { launchChromium } from "../../storefront/tests/chromium.ts";
import { Organiser } from "../drill/organiser.ts";
import { BuyerPage } from "../drill/pages.ts";

async function buyOne(buyer: BuyerPage, price: string): Promise<void> {
  const before = await buyer.tickets.count();
  for (const button of [/^Field/, `Pay £${price} now`]) await buyer.press(button);
  await buyer.tickets.nth(before).waitFor();
}

test("buyers keep their tickets and passkeys through a move, and the organiser can change a price", async (t) => {
  const place = { tess: TESS, dir: join(scratch, "network"), out: scratch };
  const [organiser, browser, errors] = [
    await new Organiser(place).open(),
    await launchChromium(),
    [] as string[],
  ];
  t.after(() => Promise.all([organiser.close(), browser.close()]));
  organiser.edit({ opens: "2020-01-01 10:00:00", buyers_per_minute: 60_000 });
  await organiser.run("deploy");
  await organiser.serve();
  const open = () => new BuyerPage(organiser, errors).open(browser);
  const ann = await open();
  const authenticator = await device(ann.page);
  await ann.giveCard("4242", { name: "Ann", email: "ann@example.org" });
  await buyOne(ann, "45.99");
  await ann.press("Add a passkey");
  await ann.sees("Added a passkey");

  await organiser.killServer();
  const dir = await move(t, place.dir);
  for (const name of ["gatehouse", "sealing"])
    cpSync(join(place.dir, name), join(dir, name), { recursive: true });
  place.dir = dir;
  await organiser.serve();

  // Version 13's page named its key by the present network. With it Ann got an empty key, and Bob his only one.
  const bob = await open();
  for (const buyer of [ann, bob]) {
    const json = { ...organiser.welcome, origin_network: organiser.welcome.network.id };
    await buyer.page.route("**/api/welcome", (route) =>
      route.fulfill({ json: { ...json, time_ms: Date.now() } }),
    );
    await buyer.page.reload();
    await buyer.sees("Joined on another device?");
  }
  await bob.giveCard("4343", { name: "Bob", email: "bob@example.org" });
  await buyOne(bob, "45.99");
  for (const buyer of [ann, bob]) {
    await buyer.page.unrouteAll();
    await buyer.page.reload();
    await buyer.tickets.waitFor();
  }

  organiser.edit({ price: "70.00" });
  await organiser.run("deploy");
  const phone = await open();
  await (await device(phone.page)).syncFrom(authenticator);
  await phone.press("Sign in with a passkey");
  await Promise.all([phone.tickets.waitFor(), phone.sees("£70.00")]);
  assert.deepEqual([organiser.provider.ledger.length, errors], [2, []]);
});
