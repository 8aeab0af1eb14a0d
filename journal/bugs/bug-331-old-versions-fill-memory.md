# Bug 331: an old version kept every changed path in memory

**How it showed.** With [bug 330](bug-330-cold-state-collapses.md)'s fixes, one node kept up with the cold sale for 20 s, and then fell behind. The eviction sweep had grown to a quarter of the executing thread, and execution waited for 5,200 records a second.

**Cause.** A branch was not evicted while anything else held one of its children, lest cleaning move only one of two nodes for a record. A copied branch shares a child with its original. So while a pinned or leased version was held,
every path that had changed since stayed in memory twice. That is about 3.7 KB a cold call, by calculation: 140 MB over the 5 s of a pin, and gigabytes over a download of minutes. Once that filled the budget,
the sweep went round several times a second, and evicted the rows that had been prefetched before their block ran.

**Fix.**

- After each checkpoint, if memory is nearly full, versions older than it lose the saved subtrees that only they hold, shared children or not. Such a version is never saved, so a second node for a record does it no harm. An evicted branch now keeps
  its hold on its children until the readers of that moment have left, and then releases them like any other.
- While unsaved nodes crowd the budget, the sweep goes eight times more slowly. We first meant to slow it always. But it evicts only about two levels of a path in each pass, so memory could then have stayed over the budget for good.

`onsale --subnets 1 --nodes 1 --scale 0.125 --users 1750000 --cell-kib 305 --live --cold --memory-mib 128 --width 4` ran once before and once after, on a busy machine. The two changes were measured only together.

| | Holds: median; p99 | Sweep, ms a second | Records waited for, a second | Peak memory |
|---|---|---|---|---|
| Before | 443; 6,102 ms | 95 | 5,210 | 601 MiB |
| After | 176; 625 ms | 22 | 2,770 | 574 MiB |

**Test.** `an_old_version_keeps_to_the_memory_budget_while_most_paths_change` ended with four times its budget in memory without the first change.
