# Bug 1925: a few rows in use kept the pages of all that were evicted

**Found by** the developer who took over the drill `soak`, in [a node's heap](../age.md#what-grows-block-by-block).

**How it showed.** In that sale, 49 MiB of large rows lay in 105 MiB of pages. In a test, a cache of 64 MiB turns to rows of three other sizes, while one in 16 of the old rows stays in use. The cache kept to its budget, and the process grew by 147 MiB.
Each further size would have added nearly another budget.

**Cause.** A page of the allocator holds blocks of one size, and can be used for another only when it is empty. Eviction goes by use, so it empties hardly any.

**Fix.** When the sweep passes a saved leaf that must stay, it replaces it by a copy, and retires the original as it would an evicted one. The copies fill pages one after another. It copies no more bytes than it has evicted, so a cache that fits does none of this.
The test's process now grows by 20 to 28 MiB.

| Option | Verdict |
|---|---|
| Count the allocator's pages against the budget | Evicting more frees no page either, so the cache would shrink to the rows that keep them. Not built |
| Evict whole pages | It needs an allocator of our own, and evicts rows that are in use. Not built |
| **Copy the leaves that stay** | Chosen |

**Cost.** A lookup among three million cold rows took 7.0 µs of CPU, where version 14 took 6.0, with the same 2.3 records read. That is one run each, in the dev profile with the disk in memory, and includes the sweep's hints of [bug 714](bug-714-deep-keys-stay-in-memory.md).

Version 17 replaced this fix by [arrays of the state's own](../memory-by-size.md).

**Test.** `a_full_cache_takes_little_more_memory_when_it_turns_to_rows_of_other_sizes`.
