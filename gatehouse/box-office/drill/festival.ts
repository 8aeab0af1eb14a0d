// One event, from its file to its last refund. `testing/drills/src/festival.rs` kills nodes meanwhile.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { parse } from "csv-parse/sync";
import type { Browser } from "playwright-core";
import { device } from "../../storefront/tests/authenticator.ts";
import { DECLINED_ENDING } from "../command/mock-provider.ts";
import { Crowd, sum, until } from "./crowd.ts";
import type { Organiser } from "./organiser.ts";
import { BuyerPage, GatePage } from "./pages.ts";

const ANN = { name: '=HYPERLINK("x"), <img src=x onerror=alert(1)> Zoë', email: "planted-ann@example.org" };
const BOB = { name: "Bob", email: "planted-bob@example.org" };
const [GRANDSTAND, FIELD] = [8950, 4599];

export class Festival {
  readonly crowd: Crowd;
  readonly pageErrors: string[] = [];
  /** What buyers have been told, which the provider and the report must match. */
  readonly told = { charged: 0, refunded: 0, admitted: 0 };
  #ann!: BuyerPage;
  #bob!: BuyerPage;

  constructor(
    private readonly organiser: Organiser,
    private readonly browser: Browser,
  ) {
    this.crowd = new Crowd(organiser);
  }

  async announce(): Promise<void> {
    const { organiser } = this;
    organiser.edit({ price: '"89,50"', standing: 100_000, buyers_per_minute: 1 });
    await assert.rejects(organiser.run("deploy"), /event.toml:18: `price` must be digits/);
    organiser.edit({ price: "89.50" });
    assert.match((await organiser.run("deploy")).stdout, /^Created/);
    await organiser.serve();
  }

  async joinInBrowsers(): Promise<void> {
    const [ann, bob] = ([this.#ann, this.#bob] = await Promise.all([this.#buyerPage(), this.#buyerPage()]));
    await ann.sees(/12 Jul 2031, 14:00 BST/);
    await ann.screenshot("join");
    await ann.giveCard("4242 4242", ANN);
    await ann.sees("You are in the draw");
    await ann.screenshot("waiting");
    await bob.giveCard("42424242", BOB);
    await bob.sees("That card already has a place");
  }

  /** The queue moves at one buyer a minute until a latecomer has been seen to wait. */
  async draw(): Promise<void> {
    const [{ organiser, crowd }, ann, bob] = [this, this.#ann, this.#bob];
    organiser.edit({ opens: new Date(Date.now() + 2_000).toISOString() });
    await organiser.run("deploy");
    await ann.page.getByText("Check the draw").click();
    await ann.press("Compare with the network");
    await ann.sees(`The network certifies place ${await ann.page.innerText("#place")},`);

    await bob.giveCard(`4000${DECLINED_ENDING}`, BOB);
    await bob.sees(`You are number ${(crowd.members.length + 2).toLocaleString("en")} in the queue`);
    await bob.page.getByText("Check the draw").click();
    await bob.screenshot("queue");
  }

  async sell(buyersPerMinute: number): Promise<void> {
    const [{ organiser, crowd }, { cell }] = [this, this.organiser.device()];
    organiser.edit({ buyers_per_minute: buyersPerMinute });
    await organiser.run("deploy");
    const [terms, sections, draw] = await until("the new terms", async () => {
      const { values } = await cell.read([cell.value("terms"), cell.map("sections"), cell.value("draw")]);
      return values[0]?.buyers_per_minute === buyersPerMinute && values;
    });
    await crowd.buy(
      terms!,
      sections.map(([, it]) => it),
      draw!,
    );
    this.told.charged += sum(
      crowd.paid.map(({ order }) => order.tickets.length * [GRANDSTAND, FIELD][order.section]),
    );
  }

  async buyInBrowsers(): Promise<void> {
    const [ann, bob] = [this.#ann, this.#bob];
    await ann.press(/^Grandstand/);
    for (const seat of [4, 5, 6]) await ann.press(`Row 7, seat ${seat}`);
    await ann.screenshot("seats");
    await ann.press("Pay £268.50 now");
    await ann.tickets.nth(2).waitFor();

    const buyTwoStanding = async (): Promise<void> => {
      for (const button of [/^Field/, "One more", "Pay £91.98 now"]) await bob.press(button);
    };
    await buyTwoStanding();
    await bob.sees("Your card was declined");
    await bob.page.locator("summary", { hasText: "Use another card" }).click();
    await bob.giveCard("4000 1111", BOB);
    await bob.sees("Your card is verified");
    await buyTwoStanding();
    await bob.tickets.nth(1).waitFor();
    this.told.charged += 3 * GRANDSTAND + 2 * FIELD;
  }

  async enterInBrowsers(): Promise<void> {
    const [ann, bob] = [this.#ann, this.#bob];
    const [north, south] = await Promise.all(
      ["North gate", "<b>South</b>"].map(async (name) =>
        (await new GatePage(this.organiser, this.pageErrors).open(this.browser, "/gate")).become(name),
      ),
    );
    const [first, second, third] = [await ann.qrCode(0), await ann.qrCode(1), await ann.qrCode(2)];

    const [admitted, refused] = (await Promise.all([north.check(first), south.check(first)])).sort();
    assert.match(admitted, /Admit Grandstand · Row 7, seat 4/);
    assert.match(refused, /Already used At (North gate|<b>South<\/b>), \d+ s ago/);
    await ann.sees(/^Used on/);
    await ann.press("Return for a refund");
    await ann.sees(/^Refunded$/);
    await ann.screenshot("tickets");
    assert.match(await north.check(second), /Refunded/);
    await north.screenshot("gate-refused");

    const phone = await this.#moveToNewDevice(ann);
    assert.match(await south.check(third), /Wrong code/);
    assert.match(await north.check(await phone.qrCode(0)), /Admit Grandstand · Row 7, seat 6/);
    await north.screenshot("gate-admitted");
    assert.match(await north.check("https://example.org/flyer"), /Not a ticket/);
    assert.match(
      await south.check((await bob.tickets.first().locator("code").innerText()).toLowerCase()),
      /Admit Field/,
    );

    await this.organiser.run("refund", (await bob.tickets.last().locator("small").innerText()).split(" ")[0]);
    await bob.sees(/^Refunded$/);
    this.told.admitted += 3;
    this.told.refunded += GRANDSTAND + FIELD;
    await Promise.all([north, south, ann].map((it) => it.page.close()));
  }

  async cancel(): Promise<void> {
    await this.organiser.run("cancel", "--confirm");
    const [{ cell }, { ledger }] = [this.organiser.device(), this.organiser.provider];
    await until(
      "the last refund",
      async () => sum(ledger.map((it) => (it.kind === "refund" ? it.amount : 0))) >= this.told.charged,
    );
    await until(
      "the last refund's record",
      async () => !(await cell.read([cell.map("refunds", { limit: 1 })])).values[0].length,
    );
    await this.#bob.sees("This event has been cancelled");
    await this.#bob.page
      .getByText(/^Refunded$/)
      .nth(1)
      .waitFor();
    this.told.refunded = this.told.charged;
  }

  /** Resolves with the number of tickets. */
  async checkBooks(): Promise<number> {
    const { stdout, stderr } = await this.organiser.run("report");
    writeFileSync(join(this.organiser.place.out, "sales.csv"), stdout);
    assert.match(stderr, /^\d+ tickets sold .*\nThe provider agrees on every payment.\n$/);
    const rows = parse<Record<string, string>>(stdout, { bom: true, columns: true });
    const [charged, refunded] = ["charged", "refunded"].map((column) =>
      sum(rows.map((row) => Number(row[column].replace(".", "")))),
    );
    assert.deepEqual({ charged, refunded, admitted: rows.filter((row) => row.admitted).length }, this.told);
    const moved = (kind: string): number =>
      sum(this.organiser.provider.ledger.filter((it) => it.kind === kind).map((it) => it.amount));
    assert.deepEqual([moved("charge"), moved("refund")], [charged, refunded]);

    const seats = rows.filter((row) => row.row).map((row) => `${row.row}/${row.seat}`);
    assert.equal(new Set(seats).size, seats.length, "a seat was sold twice");
    assert.deepEqual(
      rows.filter((row) => row.email === ANN.email).map((row) => row.name),
      Array(3).fill(`'${ANN.name}`),
    );
    return rows.length;
  }

  /** Checkpoints are compressed, so this can find only what the logs still have. */
  checkDisks(nodes: string, { wasJustDeployed = false } = {}): void {
    const filesWith = (text: string): string =>
      spawnSync("grep", ["-rlsF", text, nodes], { encoding: "utf8" }).stdout;
    // The title shows that the search can find what the cell was lately sent.
    if (wasJustDeployed) assert.notEqual(filesWith("Summer Fields"), "");
    assert.equal(filesWith("planted-"), "");
  }

  async #moveToNewDevice(old: BuyerPage): Promise<BuyerPage> {
    const [authenticator, phone] = [await device(old.page), await this.#buyerPage()];
    await old.press("Add a passkey");
    await old.sees("Added a passkey");
    await (await device(phone.page)).syncFrom(authenticator);
    await phone.press("Sign in with a passkey");
    await Promise.all([phone.tickets.waitFor(), old.sees("Joined on another device?")]);
    return phone;
  }

  #buyerPage(): Promise<BuyerPage> {
    return new BuyerPage(this.organiser, this.pageErrors).open(this.browser);
  }
}
