# Bug 91: a tenant's writes made a replica drop retained heights early

**How it showed.** On real processes a tenant filled blocks with small writes. Three retained heights were refused with `HeightNotRetained` 0.4 to 8 s after their last page, where 10 s are
promised. No answer was wrong, but the reader had to start again.

**Cause.** Only what is on disk can be evicted, and a checkpoint saves one version. So what only a retained version held stayed in memory, and under steady writes such versions soon filled
three quarters of the budget. Then the oldest was dropped, so that a reader could not stall execution.

**Fix (rule K7).** No height is dropped for want of memory. After each checkpoint the retained versions are written out too, if over a quarter of the budget cannot be evicted, as those
leased to peers are. Where one used to be dropped, a checkpoint is now due. If writes outrun the disk even so, execution waits (H6). The limit on memory is unchanged.

A first fix wrote the versions out, but still dropped those that a checkpoint had not yet passed. The first case then lost one height instead of three.

**Tests.** In the simulator's `cold_states::`, `retained_heights_outlast_writes_that_would_fill_the_memory`, and the same story on a slow disk,
`retained_heights_outlast_writes_that_outrun_the_checkpoints`. Both also hold the node to its budget. On real processes the first case no longer loses a height.

**Cost.** A stranger's reads can now slow a subnet whose writes outrun its disks. That is bounded: at most four versions are retained in a second, and each node of the trie is written once,
so readers cannot make a replica write more than the blocks change. A height on disk keeps removed files open for up to its two minutes, so readers can also take as much disk as the replica
writes in that time.

**Independent attack.** A node that caught up by a snapshot dropped its retained heights, though it had not failed. It now keeps them (`a_retained_height_outlasts_the_adoption_of_a_snapshot`).
A stranger also retained four heights a second at every node, beside a tenant that rewrote 20,000 rows a second. Another tenant's calls still took 0.2 s on disks of 80 MB a second, and took up to 2 s on disks of 8 MB a second.
Nothing stopped. With renewed heights and a liar's lease for 280 s, a node's named files at times came to twelve times those of its peer, and shrank again each time. The simulator does not count removed files that are still open.

A second reader attacked the keeping of retained versions across a snapshot, in `versions_that_are_kept_outlast_downloads_and_later_checkpoints`: saved and unsaved versions, three downloads in a row,
small budgets, checkpoints and spills between them, and a power cut. In 150 seeds every kept version read as it should. The test keeps nine of them.
