# Bug 2102: a cell that is created after a move gets a false 502

**Found by** the tester of the shop, on real processes. It is open, and has no test.

**How it showed.** A tenant moved with its bridge's whole store, which was under a day old. A keyed request to a cell that was created afterwards got 502, though no earlier one could have run.

**Cause.** Since [bug 1983](bug-1983-a-move-ended-the-guard-against-a-lost-store.md), `has_moved_without` distrusts new stores that have never called the cell. It does not know whether the cell was on the former network.

**Tried.** Nothing yet.
