// Bug 894. A returning buyer presses Buy in the demo's storefront while all nodes are down, and leaves the page. Afterwards there is no ticket
// and no receipt. The page and the cells are the demo's. This script stands in for its web server, whose ports cannot be chosen.
import { REPO, SITE, found, kill, main, openPage, serveFiles, sleep, tessJson, up, within } from "./lib.mjs";

main(async () => {
  const [nodes] = (await found([1], 1)).subnets;
  const world = {
    subnets: 1,
    wallets: 1,
    sections: 1,
    rows: 16,
    letters: 14,
    price: 40,
    limit: 4,
    hold_ms: 3_600_000,
  };
  const terms = {
    subnets: 1,
    users: 10,
    wallets: 1,
    sections: 1,
    seats: 224,
    price: 40,
    balance: 500,
    limit: 4,
    hold_us: 3600e6,
  };
  const deploy = async (name, ...more) =>
    (
      await tessJson(
        "deploy",
        `${REPO}/gatehouse/cells/${name}`,
        "--init",
        ...[terms, { first_kib: 0, kib: 0 }, ...more].map((it) => JSON.stringify(it)),
      )
    ).module;
  const modules = {
    section: await deploy("section"),
    wallet: await deploy("wallet", { first: 0, holders: [] }),
  };
  await tessJson("passes", "require", `--issuer=${(await tessJson("whoami")).key}`);
  let enrolled;
  const enrol = async (key) => ({
    user: 0,
    height: (
      await tessJson("call", "wallet", "enrol", JSON.stringify({ first: 0, holders: [key.slice(0, 32)] }))
    ).height,
    pass: (await tessJson("passes", "issue", key)).pass,
  });
  await serveFiles("gatehouse/storefront", {
    "/shop.json": () => ({ tenant: 1, world, modules }),
    "/enrol": async (key) => ({ ...(await (enrolled ??= enrol(key.toString("hex")))), time_ms: Date.now() }),
  });

  const page = await openPage("/", { viewport: { width: 1280, height: 900 } });
  await page.sees("£500");
  await page.reload();
  await page.click("#seat-1A[data-state=free]");
  await page.sees("Held 1A.");
  await kill(nodes);
  await page.sees("Whatever you ask for will wait");
  await page.click("#buy");
  await page.sees("Buying 1A…");
  await sleep(3000);
  await page.goto("about:blank");
  await up(nodes);
  await page.goto(SITE);
  await page.sees("verified at height");
  await within(15, async () => /Bought 1A/.test(await page.words("#activity")));
  const [tickets, receipts] = [await page.words("#tickets ul"), await page.words("#activity ol")];
  return {
    expected: "the ticket, or a receipt that says what happened",
    got: `tickets: ${tickets || "none"}; receipts: ${receipts || "none"}`,
    bug: !/(?<!Held )1A/.test(tickets + receipts),
  };
});
