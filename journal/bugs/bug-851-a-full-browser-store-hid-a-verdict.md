# Bug 851: with a full `localStorage`, a saved call stayed unknown and reads failed

**Found by** the tester of the clients.

**How it showed.** A page left room for its call and no more. The call ran, but ended as unknown, and every read threw, on the next visit too.

**Cause.** Noting a height could throw, and came before the look at the verdict.

**Fix.** No write but a call's first can throw. `browserStore()` keeps what does not fit in memory and in IndexedDB, and tells open tabs of such numbers (`local-items.ts`).

**Test.** The six tests `each step of a call ...` in `endings.test.ts`; `a browser's store keeps a height ...` in the storefront's `liars.test.ts`.

**Cost, and what else was considered.** While `localStorage` is full, tabs do not see each other's calls, so two may sign one nonce, and a page that opens waits for a paused tab's lock. Only catching the error was not enough: the next visit could not have restored its heights.
