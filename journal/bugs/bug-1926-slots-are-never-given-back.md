# Bug 1926: the table of nodes never shrank

**Found by** the developer who took over the drill `soak`, in [a node's heap](../age.md#what-grows-block-by-block). It was shown in a test of the state.

**How it shows.** Reads of deep keys fill a cache of 64 MiB with branches, and then large rows take their place. The cache keeps to its budget, and the process grows by 54 MiB.

**Cause.** Each node in memory has a slot of 88 bytes, in chunks that never move, because readers take no lock. The budget counts the slots in use, and the vacant ones stay.

**Limit.** The table stays at its peak, which is at most the budget and what `state.memory` allows beyond it. So the state can take twice its budget. With a budget over about 512 MiB, the whole process can then pass what the manual advises.

| Option | Verdict |
|---|---|
| Count vacant slots against the budget | After one such episode there would be no room for any leaf until a restart. Not built |
| Let slots take at most half of the budget | It only halves the excess, and takes memory from the branches of a large state, which save most reads. Not built |
| Give back the pages whose slots are all vacant | Slots in use lie anywhere. Unlike a leaf, a node cannot be moved, since nothing lists its parents. Taking the lowest vacant slot first would empty the last chunks in time, at a cost to each write. It is the next thing to try |

**Fix.** The last option: see [memory by size](../memory-by-size.md). Taking the lowest slot costs a bit in a bitmap. The test's process now grows by 3 MiB.

**What is left.** Memory goes back in groups of 64 slots, so nodes that stay in use, and are never written, can keep their groups.

**Test.** `a_cache_that_was_full_of_branches_takes_no_more_memory_when_it_fills_with_large_rows`.
