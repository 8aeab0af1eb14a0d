# Bug 1164: with a full store, a restart could read below a height that had been shown

**Found by** the author of the fix of bug 852, which caused it, and who wrongly took it for a cost. No release had it.

**How it showed.** Reads went on while a `folder()` was full, so a restart began from an older seen height, against P6.

**Cause.** Every failed write of a height was ignored, where only those of timers and verdicts may be.

**Fix.** A read or an update is shown only once the store has its height, and otherwise fails with the store's error, as in the last release. `folder()` overwrites a number in place if it cannot write a draft, which on most file systems needs no room.

**Test.** `no read or update is shown whose height the store refuses ...` and `a folder that can take no new file ...` in `endings.test.ts`.

**Cost, and what else was considered.** One more look at the store for each read. A verdict is still told if the store refuses its height, since hiding it made users pay twice (bug 851). So with such a store, a read after a restart can be older than that verdict.

**Why that stays.** A store that takes no write after the call's own is the same whether or not the verdict was told. So the next run could only refuse all reads while any call is kept, which would stop
the reads of everyone who has a pending call. `open bug 1164 ...` in `endings.test.ts` shows it.

**In Rust** a pool's first read is above [an answer about the time](time-call.md), and so above every verdict of an earlier run, whatever was saved. That is one wait, and not a refusal. `one_honest_source_among_those_that_replay_an_hour_shows_the_present` shows it.
