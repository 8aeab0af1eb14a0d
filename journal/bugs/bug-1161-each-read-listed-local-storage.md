# Bug 1161: each look at a height listed all of `localStorage`

**Found by** the tester of the clients, who tried [one record for each call](../one-record-for-each-call.md). No release had it.

**How it showed.** Beside 10,000 unrelated items, the tester's reads were 40 times slower.

**Cause.** The fix of bug 1160 keeps heights in the names of items, and looked for them every time.

**Fix.** A page lists the names when it opens its store or returns from the back-forward cache, and otherwise learns of them from `storage` events.

**Test.** `a browser's store learns of another tab's height without listing ...` in the storefront's `liars.test.ts`. It counts listings; the time was not measured again.

**Cost, and what else was considered.** A height that a late write has lowered reaches another tab with the event, which may be a task later than its copy of `localStorage` has it. An item for each tab would need a listing too.
