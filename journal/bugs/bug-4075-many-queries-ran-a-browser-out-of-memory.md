# Bug 4075: many queries at once ran Chromium out of memory

**Found by** a tester. 77 of 200 queries failed in `WebAssembly.instantiate`.

**Cause.** Each run made its instance at once, and an instance reserves gigabytes of address space.

**Fix.** Runs take turns, from the making of an instance to its end. They have one thread anyway. In both clients, once the queries hold many rows together, only a few may grow.
At first that applied to every query of over 2 MiB. But a chain of 150 rows fetches about that much on guesses, so a bridge ran only eight of those at a time.

**Test.** "many queries at once make one instance at a time", in `queries.test.ts`.

**Cost.** None that was noticed.
