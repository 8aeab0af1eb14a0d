# Bug 201: a bad sector in the log or a manifest keeps a node from starting (open)

**How it showed.** A tester of the core found it by reading, and two tests confirm it. A node whose log or manifest has bytes that cannot be read at all exits at every start with the disk's error.
If the same bytes are only garbled, it starts and repairs itself from its peers. So does a node with a bad sector in a segment of its state.

**Cause.** `Log::open` and `State::open` read each of these files whole, and return any error of that read.

**What it harms.** The node is down, and says why, until an operator gives it an empty data folder or a new disk. That counts as one of the f faults. No data is changed or lost, and no answer is wrong.

**Why it is open.** No fix was built. We worked through the plain one, which takes unreadable bytes for garbled ones, and it is worse than the bug, because reads can fail for a moment on every node at once ([bug 191](bug-191-reads-that-fail-for-a-while.md)):
- The unreadable end of the last segment would look like a torn write, and be cut off, with saved calls in it.
- A manifest that is passed over is not read again until the next start. So nodes that start during such a moment would wait for each other for ever, where they now exit and are started again.

A fix must read sector by sector, never truncate a segment that it could not read, and try again later what it has passed over.

**Tests.** `a_log_with_a_bad_sector_opens_as_a_damaged_one` and `a_manifest_with_a_bad_sector_is_passed_over` are expected to fail.
