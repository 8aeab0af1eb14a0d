# Bug 827: two tabs lost calls, though each called its own cell

**Found by** the tester of the clients.

**How it showed.** Of 400 calls from two tabs, 5 to 7 never ran, and ended as `NonceUsed`.

**Cause.** The list of calls in `localStorage` was the only record. One tab's write dropped the other's call, whose nonce was then given out again.

**Fix.** `CallRecords` keeps the tab's own calls, and each `Accepted`, in memory. The store can only add to that.

**Test.** `a tab knows its calls, and that one is accepted ...` in `endings.test.ts`.

**Cost, and what else was considered.** A tab may send a call again that another tab has finished, which is safe. If it had seen `Accepted`, and comes back after the verdict has expired, the call stays pending there until `isUnderWay` says no or the page is reloaded.
