// A visit in Chromium, with all nodes paused at each of its steps, and the page reloaded meanwhile.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { launchChromium } from "../../storefront/tests/chromium.ts";
import { BuyerPage } from "../drill/pages.ts";
import { openSale, organiser, read, referenceOf } from "./sale.ts";

const [browser, errors] = [await launchChromium(), [] as string[]];
before(openSale);
after(() => browser.close());

function descendantsOf(pid: number): number[] {
  return readdirSync(`/proc/${pid}/task`)
    .flatMap((task) => readFileSync(`/proc/${pid}/task/${task}/children`, "utf8").split(" ").filter(Boolean))
    .flatMap((child) => [+child, ...descendantsOf(+child)]);
}

const wordsOf = (pid: number) => readFileSync(`/proc/${pid}/cmdline`, "utf8").split("\0");
const nodes = descendantsOf(process.pid).filter((pid) => wordsOf(pid).slice(1).includes("node"));

const STEPS = [/^Field/, /^Pay/].map((button) => (ann: BuyerPage) => ann.press(button));

// Bugs 4017 and 4018. Each buyer has got one step further when the one outage begins.
test("whenever an outage begins, the page says so, and an order happens once", async (t) => {
  assert.equal(nodes.length, 4);
  const signal = (name: string) => nodes.forEach((pid) => process.kill(pid, name));
  t.after(() => signal("SIGCONT"));
  const buyers = await Promise.all(
    [0, 1, 2].map(async (stepsDone) => {
      const ann = await new BuyerPage(organiser, errors).open(browser);
      await ann.giveCard(`700${stepsDone}`, { name: "Ann", email: "ann@example.org" });
      await ann.sees("It is your turn");
      return { ann, stepsDone, number: Number((await ann.page.innerText("#account small")).split("/")[1]) };
    }),
  );
  for (const { ann, stepsDone } of buyers) for (const step of STEPS.slice(0, stepsDone)) await step(ann);

  signal("SIGSTOP");
  await Promise.all(
    buyers.map(async ({ ann, stepsDone }) => {
      if (stepsDone === 0) await ann.page.reload();
      await ann.sees("may be out of date");
      for (const step of STEPS.slice(stepsDone)) await step(ann);
      await ann.page.reload();
      await ann.sees("may be out of date");
      if (stepsDone < STEPS.length) await ann.sees("Finishing your last request");
    }),
  );
  signal("SIGCONT");

  for (const { ann, number } of buyers) {
    await ann.tickets.waitFor();
    await ann.page.locator("[role=alert]").waitFor({ state: "detached" });
    const charges = organiser.provider.ledger.filter((it) => it.reference === referenceOf(number, 0));
    assert.deepEqual([read("accounts", String(number)).orders, charges.length], [1, 1]);
  }
  assert.deepEqual(errors, []);
});
