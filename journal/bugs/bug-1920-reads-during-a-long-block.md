# Bug 1920: what clients read during a long block stayed in memory past the budget

**Found by** the developer who fixed [bug 712](bug-712-slow-read-keeps-memory.md), while looking for other times at which nothing can be freed. It was shown in a test of the state, not on real processes.

**How it showed.** Readers looked up 20,000 cold rows while one block was under way. A cache with a budget of 256 KiB came to 1.6 MiB.

**Cause.** Once a block has written, only leaves can be evicted, and while it runs on several threads nothing can. The owner still took in every record that readers had loaded. On a slow disk [a block can last seconds](bug-79-one-message-waits-for-the-disk.md).

**Fix.** During a block, readers' records are dropped once the cache is a sixteenth over its budget. Prefetched rows keep their own limit of 128 MiB. The reader has its answer either way.
Evicting branches during a block was not tried, since the working copy points at their children without holding them.

**Cost.** A row that was dropped is read from the disk again the next time.

**Test.** `what_clients_read_during_a_long_block_keeps_to_the_budget`.
