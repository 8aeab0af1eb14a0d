# Calls in the order of their cells

**Current.**

**The problem.** With [a cheap price for the disk](price-of-the-disk.md), a profile of the execution benchmark at 40,000 cells gave the trie 44% of the thread, and descents and prefetching alone 23%. Calls came in the order of their batches,
which is random among cells. So each descent began near the root, and each block's copied paths were cold again by the time that a neighbour used them.

**The choice.** A block takes each tenant's calls sorted by cell, and the cells then run in that order. Two things had to be kept:

- *Small proofs.* Outcomes lay in the order of acceptance, so that one replica's were side by side. A call is now numbered by its position in the block, and its outcome has that place.
- *Fairness.* Calls of the first rank are taken as they come, so high numbers would always lose in a full block. The pass begins at the cell of the tenant's first call, and goes round.

A call's rank no longer needs a table, since a cell's calls come together, and a tenant's gas is added to its load once a block.

## Figures

`cargo bench -p gatehouse-onsale --bench execution -- 1 6 80 1 4` with the quick profile: 40,000 cells with 4 KiB of ballast, 4,700 calls a block, and 1.69 messages and 26,500 gas a call. The builds of a column ran at
once, **on a busy machine**, so compare only within a column. The first column's runs lasted 5 s.

| µs of CPU a call | Load average about 130 | 150 | 270 |
|---|---|---|---|
| in the order of the batches | 10.28 | 12.04 | 12.02 |
| **in the order of the cells** | 9.35 | 10.43 | 10.26 |
| with prefetching in short loops, modules in a hash map, and the trie's new arena | | 10.55 | 10.89 |
| that, and prefetching from the lowest node that all keys share (a3822aec, not kept) | | 10.76 | 11.74 |
| that, and four times the spare buckets (the same commit, not kept) | | 9.70 | 10.40 |

Seven later rounds, of three builds at once, had load averages of 50 to 80:

| µs of CPU a call | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| in the order of the batches | 9.91 | 9.61 | 11.23 | 8.90 | 9.21 | 9.08 | 9.77 |
| in the order of the cells | | | | 8.74 | 9.17 | 9.64 | 10.12 |
| the third row above | 9.15 | 10.71 | 11.44 | 8.46 | 10.81 | 10.33 | 10.48 |
| the fifth | 9.54 | 10.98 | 14.36 | | | | |

So the order gained 9 to 15% on an overloaded machine, where caches are shared, and **nothing that can be told from the noise on a less busy one**. The third row was slower than the second in five rounds of six, by 5% in the mean.
Its changes were not measured apart, so either ours or the arena may cost that. We had expected 2% from the shared top, and saw none. **The aim of 8 µs was not shown**, and none of this has been measured on a quiet machine.

## What is left

In a profile of the second row the trie has 38% of the thread, routing 14%, the cells' code 12%, the allocator 7%, execution 6%, copying 5% and hashing 4%. No function of routing has over 1.4%, and the largest wait for memory.

**Cells still run on one thread.** Waves need each group to write its own subtrees, and the trie has one writer. Groups could read the last version under a table of their changes, but every write would then be made again by that
one writer. By the shares above, accepting, writing and hashing would leave about two thirds of the time serial. So subtrees must come first, and with them buckets that never hold two cells' keys. Two parts of waves are in place:
calls are numbered by position, and the list of warm nodes is indexed by cell.
