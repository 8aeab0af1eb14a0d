# Bug 91: a tenant's writes make a replica drop retained heights early (partly fixed)

**How it showed.** On real processes a tenant filled blocks with small writes. Three retained heights were refused with `HeightNotRetained` 0.4 to 8 s after their last page, where 10 s are
promised. No answer was wrong, but the reader had to start again.

**Cause.** Only what is on disk can be evicted, and a checkpoint saves one version. So what only a retained version held stayed in memory, and under steady writes such versions soon filled
three quarters of the budget. Then the oldest was dropped, so that a reader could not stall execution.

**Fix (rule K7).** After each checkpoint the retained versions are written out too, if over a quarter of the budget cannot be evicted, as those leased to peers already were. They are not if
old versions take too much of the disk. A height that is on disk is no longer dropped, since that frees nothing. The limit on memory is unchanged.

**What is left.** The first case still fails. On a very busy machine it lost three heights when they were written out but could still be dropped, and one with the whole fix.
A height goes early if the memory fills before a checkpoint has passed it and it has been written, as when writes outrun the disk. Keeping it then means
either more memory than the budget, or stopping execution until the disk has caught up. The second would let any stranger's reads slow every tenant's calls, which is worse than a read that
must start again.

**Tests.** In the simulator's `cold_states::`, `retained_heights_outlast_writes_that_would_fill_the_memory` failed without the fix, and also holds the node to its budget.
`retained_heights_outlast_writes_that_outrun_the_checkpoints` is the same story on a slow disk, and is expected to fail.

**Cost.** Under heavy writes, readers can make a replica write up to four more versions' changes a second, and the next checkpoint waits for that.

**Independent attack.** By reading only. A height on disk now keeps removed files open for its whole two minutes, so under heavy writes a reader can use disk space, and can make a source end its peers' leases sooner (J9).
