# Bug 900: messages in the buyers' pages were stale or missing

**Found by** the tester of the box office.

**How it showed.** "You can use another card" stayed after a new card. A device whose account had been moved showed a newcomer's page. "Every ticket is refunded" stood above a rejected refund. The storefront said "Held 15N." after the hold had lapsed.

**Cause.** Each was written from the last event, and not from the present state.

**Fix.** The advice shows only while the present card has declines. A device remembers that its key had an account, and says that it has moved. The notice of a cancellation points to each ticket's own state. The storefront's basket says that a hold has lapsed.

**Test.** Two tests in `pages.test.ts` cover the first two. The other two have none.

**Cost, and what else was considered.** One item in `localStorage`.
