# Bug 2045: a replay's spills took more memory than they freed

**Found by** `a_lone_node_can_start_in_the_memory_that_it_ran_in` and its twin for a subnet, after the fix of [bug 713](bug-713-replay-outgrows-the-budget.md). No release had it.

**How it showed.** A node that had run in 130 MiB needed 277 to start. The tests allow 128 more.

**Cause.** Each of their blocks rewrites the same 7 MB. A spill of all held versions wrote eight copies that were about to be freed, and held them while execution made more. Its parts also had 32 MiB, whatever the budget.

**Fix.** Only the newest version is spilled, in a checkpoint's parts.

| Variant | MiB more to start, one figure a run |
|---|---|
| Version 14; no spill | 84; 86 |
| All versions | 135, 147, 168, 180 |
| All, but only once the budget is full | 184 |
| All, in small parts | 126, 129, 138, 138 |
| The newest | 93, 99, 104, 105 |
| The newest, once the budget is full | 84, 91, 101, 121 |
| **The newest, in small parts** | 80, 82, 84, 97 |

We first also suspected the extra checkpoints of [bug 707](bug-707-downloads-starved-the-checkpoint.md)'s fix. Without those it was 147.

**Tests.** Those two, unchanged.
