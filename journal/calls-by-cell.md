# Calls in the order of their cells

**The problem.** With [a cheap price for the disk](price-of-the-disk.md), a profile of the execution benchmark at 40,000 cells gave the trie 44% of the thread, and descents and prefetching alone 23%. Calls came in the order of their batches,
which is random among cells. So each descent began near the root, and each block's copied paths were cold again by the time that a neighbour used them.

**The choice.** A block takes each tenant's calls sorted by cell, and the cells then run in that order. Two things had to be kept:

- *Small proofs.* Outcomes lay in the order of acceptance, so that one replica's were side by side. A call is now numbered by its position in the block, and its outcome has that place.
- *Fairness.* Calls of the first rank are taken as they come, so high numbers would always lose in a full block. The pass begins at the cell of the tenant's first call, and goes round.

A call's rank no longer needs a table, since a cell's calls come together, and a tenant's gas is added to its load once a block. On a busy machine, both builds at once, that took a call from 10.28 to 9.35 µs.
