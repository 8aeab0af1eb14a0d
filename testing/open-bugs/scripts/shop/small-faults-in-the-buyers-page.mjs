// Bug 900. Five small faults in the words of the buyer's page.
import { gatehouse, main, openPage, openShop, provider } from "./lib.mjs";

main(async () => {
  await openShop();
  const [page, faults] = [await openPage(), []];
  const note = (isThere, what) => isThere && faults.push(what);
  await page.sees("Join the queue");
  note(await page.getByText("Your turn comes", { exact: true }).count(), 'a stray "Your turn comes"');
  await page.join("40000002");
  (await page.push(/^Field/), await page.push(/^Pay/), await page.sees("declined"));
  await page.getByText("Use another card", { exact: true }).click();
  await page.join("4111");
  note(
    /You can use another card/.test(await page.words()),
    '"You can use another card" stays after a new card',
  );

  await page.push(/^Grandstand/);
  for (let seat = 1; seat <= 6; seat++) await page.button(`Row 1, seat ${seat}`).click();
  await page.button("Row 1, seat 7").dispatchEvent("click");
  note(
    (await page.button("Row 1, seat 1").getAttribute("aria-pressed")) === "false" &&
      !(await page.words("#status")),
    "a 7th seat drops the first, with no notice",
  );
  (await page.push(/^Pay/), await page.innerText(".ticket code"));

  const next = await openPage();
  await gatehouse("restore", "summer/0", await next.textContent("#device"));
  const stranger = await openPage();
  (await stranger.sees("Join the queue"), await page.locator("#tickets").waitFor({ state: "detached" }));
  note(
    (await page.words("main")) === (await stranger.words("main")),
    "after a restore the old device shows a newcomer's page, with no reason",
  );

  provider.onPost = () => 402;
  await gatehouse("cancel", "--confirm");
  (await next.sees("The refund did not go through"), await next.sees("cancelled"));
  note(
    /Every ticket is refunded/.test(await next.words("#over")),
    '"Every ticket is refunded" above "The refund did not go through"',
  );
  return { expected: "none of the five", got: faults.join("\n          ") || "none", bug: faults.length > 0 };
});
