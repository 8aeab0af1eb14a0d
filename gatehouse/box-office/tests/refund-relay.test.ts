// Each post of a refund is judged by a reading of the ledger that has all that was done about it before.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { until } from "../drill/crowd.ts";
import { buyStanding, openSale, organiser, read, referenceOf } from "./sale.ts";

before(openSale);

/** The provider answers the ticket's refund with `status`. It then has that refund, by hand or from the post, and would pay another. */
async function refundBehindThePost(card: string, status: number) {
  const [{ provider }, { number }] = [organiser, await buyStanding(card, "Ann", 2)];
  const reference = `${referenceOf(number, 0)}/0`;
  const state = () => read("orders", `[${number},0]`).tickets[0].refund;
  let posts = 0;
  provider.intercept = () => (posts++, status);
  await organiser.run("refund", `summer/${number}/0/0`);
  await until("the post", async () => posts > 0 && (status !== 402 || state() === "Rejected"));
  provider.ledger.push({ kind: "refund", reference, amount: 4599, currency: "GBP" });
  if (status === 402) {
    provider.intercept = undefined;
    await organiser.run("refund", `summer/${number}/0/0`);
  }

  await until("the refund", async () => state() === "Refunded");

  provider.intercept = undefined;
  assert.equal(provider.ledger.filter((it) => it.reference === reference).length, 1);
}

// Bug 4016.
test("a rejected refund that was then made by hand is not paid again", () =>
  refundBehindThePost("4111", 402));

// Bug 4059.
for (const status of [202, 409, 422, 503])
  test(`a refund that the ledger gets while its posts are answered ${status} ends`, () =>
    refundBehindThePost(`4${status}`, status));

// Bug 4540.
test("open bug: a refund that is made by hand just as it is posted is paid twice, and the report says so", async () => {
  const [{ provider }, { number }] = [organiser, await buyStanding("4540", "Ann", 2)];
  const reference = `${referenceOf(number, 0)}/0`;
  provider.intercept = () =>
    void provider.ledger.push({ kind: "refund", reference, amount: 4599, currency: "GBP" });

  await organiser.run("refund", `summer/${number}/0/0`);

  await until("the refund", async () => read("orders", `[${number},0]`).tickets[0].refund === "Refunded");
  provider.intercept = undefined;
  const paid = provider.ledger.filter((it) => it.reference === reference);
  assert.equal(paid.length, 2, "the bug is gone, so turn this assertion round");
  await assert.rejects(organiser.run("report"), /the provider has repeated the refund/);
});
