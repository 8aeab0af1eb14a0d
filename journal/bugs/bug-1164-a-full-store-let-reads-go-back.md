# Bug 1164: with a full store, a restart could read below a height that had been shown

**Found by** the author of the fix of bug 852, which caused it, and who wrongly took it for a cost. No release had it.

**How it showed.** Reads went on while a `folder()` was full, so a restart began from an older seen height, against P6.

**Cause.** Every failed write of a height was ignored, where only those of timers and verdicts may be.

**Fix.** A read or an update is shown only once the store has its height, and otherwise fails with the store's error, as in the last release. `folder()` overwrites a number in place if it cannot write a draft, which on most file systems needs no room.

**Test.** `no read or update is shown whose height the store refuses ...` and `a folder that can take no new file ...` in `endings.test.ts`.

**Cost, and what else was considered.** One more look at the store for each read. A verdict is still told if the store refuses its height, since hiding it made users pay twice (bug 851). So with such a store, a read after a restart can be older than that verdict.

**Why that stayed.** A store that takes no write after the call's own is the same whether or not the verdict was told. So the next run could only refuse all reads while any call is kept, which would stop
the reads of everyone who has a pending call.

## The fix

That overlooked asking. A client that starts with a kept call [asks for the time](../time-requests-in-pages.md), and the answer's height is at least that of any verdict told before. A call stays in the store until its verdict's height is there.

The first draft had two holes, both found by reading. A read at any age did not wait. And a visit could discard the call before it had the answer, which left the next no sign, so it now leaves a note.

**Test.** "if the store refuses a verdict's height, the next visit still reads nothing below it", also at any age and after a discard.

**Cost.** A page that is reloaded with a call under way waits for one block before it shows that subnet, and shows nothing of it while it makes none.
