# The price of the disk

**The problem.** Rule G10 makes a large tenant pay for rows that are not in memory ([bug 44](bug-44-unpaid-disk.md)). A profile of the sale gave it 5.4 µs of each call, on the one thread that
executes: every access hashed a name with BLAKE3 and searched one B-tree of up to a million names. It also capped a tenant's share at 64 MiB, whatever the nodes had. The sale outgrew that, so a call
cost 150,000 gas instead of 27,000, and blocks were full while the processor was idle.

**The choice.** A name now spells out the bits that the keys under a node share, up to 14 bytes within the cell, and is hashed only beyond that. The list is indexed by cell, so an access searches
a few cache lines, which are prefetched before the cell runs. A cell's row and the nodes above its subtree have one flat price. Tenants share half of a *stated memory*, which the governors set.
Commit 06019b56 has the other five designs, behind `WARM_DESIGN`.

**The default** is 2 GiB, for a node with 4 GiB, and one constant gives both it and the node's default budget. The batches that may wait for a disk or a certificate were each bounded by that budget.
They now get a quarter of it, and so keep their 512 MiB. An upgraded subnet states 512 MiB, because its nodes' files still say so.
