# Bug 7: the storefront said that a purchase had failed, and it then went through

**How it showed.** One block took a buy's nonce and had no gas left to run it. Two gateways said `NonceUsed` and showed that height. The
page said "did not go through, and you have not paid for it", and the next block ran the buy.

**Cause.** For a call with a used nonce and no outcome, the page took the account for a verdict. But a buy that waits in the wallet's
inbox does not show there. The opposite was wrong too: the page said "Bought" if the account had the seats, which may have come from a
gift or another purchase.

**Fix.** Only a certified verdict makes a receipt `done` or `refused`. Without one the page says "unknown", and whether the tickets are in the
account so far. The Rust client, the TypeScript client and the driver's buyers draw no conclusion from a cell's state.

**Tests.** "a purchase that goes through is never shown as refused", which now checks the words too, and "a purchase without a verdict is never
shown as done". Two tests in `browsers.test.ts`, of a buyer who comes back after the outcome is gone, demanded the old claims. They now
demand "Unknown" and the true state of the account, and check the tickets and the balance as before.

**Cost.** A buyer who comes back after more than 90 s is told what is in their account, and no longer what became of the purchase.

**Independent attack.** Nothing was found. The test "no lie that all three gateways tell gives a purchase a verdict, ..." runs 21 lies against the shop. By reading, `done` and `refused` are set in one place, from a verified outcome. A rejection of any kind leaves
the receipt waiting, and the same bytes are sent again. The two changed tests were checked ([changed-tests.md](../changed-tests.md)).
