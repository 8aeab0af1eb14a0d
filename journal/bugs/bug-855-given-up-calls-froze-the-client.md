# Bug 855: calls that were given up froze the TypeScript client

**Found by** the tester of the clients.

**How it showed.** With 20 calls a second, waits of 2 s and no quorum, over 500 calls were signed, and the thread was held for 4.6 s.

**Cause.** The window counted deliveries, and a call that is given up has none. But each new call sends all of those again.

**Fix.** A cell's window is the distance from its used nonces to its free one. Calls that wait for room send those that were given up.

**Test.** `calls that are given up fill the window ...` in `endings.test.ts`.

**Cost, and what else was considered.** In an outage, calls beyond 128 end as `Unanswered`, unsigned. Counting alone, as first suggested, would block the cell for good, since only a signed call sent the earlier ones.
