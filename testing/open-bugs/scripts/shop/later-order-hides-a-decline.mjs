// Bug 896. Ann orders a seat, and a standing ticket while the provider is slow. The seat is declined, and her page never says so.
import { main, openPage, openShop, provider, read, sleep, until } from "./lib.mjs";

main(async () => {
  await openShop();
  const page = await (await openPage()).join("4111");
  let decline;
  const late = new Promise((it) => (decline = it));
  provider.onPost = (post, pass) => (post.value.reference === "summer/0/0" ? late : pass());
  for (const name of [/^Grandstand/, "Row 1, seat 1", /^Pay/]) await page.push(name);
  await page.sees("Charging £89.50");
  await page.button(/^Pay/).waitFor({ state: "detached" });
  (await page.push(/^Field/), await page.push(/^Pay/), await page.innerText(".ticket code"));
  decline(402);
  await until("the decline", async () => (await read("orders", "[0,0]")).payment === "Declined");
  await sleep(3000);
  const words = await page.words("#tickets");
  return {
    expected: "the page says that £89.50 was declined",
    got: words,
    bug: !/declined/.test(await page.words()),
  };
});
