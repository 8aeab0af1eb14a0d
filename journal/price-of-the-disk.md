# The price of the disk

**Partly replaced:** the price for each level of the trie is now [gas for cold leaves](gas-for-leaves.md).

**The problem.** Rule G10 makes a large tenant pay for rows that are not in memory ([bug 44](bugs/bug-44-unpaid-disk.md)). A profile of the sale gave it 5.4 µs of each call, on the one thread that
executes: every access hashed a name with BLAKE3 and searched one B-tree of up to a million names. It also capped a tenant's share at 64 MiB, whatever the nodes had. The sale outgrew that, so a call
cost 150,000 gas instead of 27,000, and blocks were full while the processor was idle.

**The choice.** A name now spells out the bits that the keys under a node share, up to 14 bytes within the cell, and is hashed only beyond that. The list is indexed by cell, so an access searches
a few cache lines, which are prefetched before the cell runs. A cell's row and the nodes above its subtree have one flat price. Tenants share half of a *stated memory*, which the governors set.
Commit 06019b56 has the other five designs, behind `WARM_DESIGN`.

| Design, with a share of 64 MiB | µs of CPU a call | Gas a call | |
|---|---|---|---|
| `tree`: hashed names in one B-tree, as in version 9 | 19.1 | 158,000 | |
| `set`: spelled names in one hash set | 12.4 | 151,000 | All cells share it, so cells could not run on several threads. |
| `cells`: the same, indexed by cell | 15.6 | 152,000 | |
| **`prefetched`: that, fetched before the cell runs** | 15.1 | 152,000 | Kept. |
| `row-names`: two generations of short names in the cell's row | 13.8 | 170,000 | A cell remembers only 64 names, and every proof of its row would carry them. |
| `row-stamp`: one stamp, for the cell as a whole | 12.5 | 87,000 | A large cell would read any key unpaid, which is bug 44. |
| **`prefetched`, with a share of 1 GiB** | 13.2 | 26,000 | The tenant fits, and has no list. |

That is `cargo bench -p gatehouse-onsale --bench execution -- 1 5 80 1 4` at that commit, with no limit on a block's gas: 40,000 cells with 4 KiB of ballast, and 4,700 calls a block. It is **one run, of all
seven at once on a busy machine**, so only the old design's loss is clear. `set` beat even the run that has no list, which shows the noise. Most of the gain is the larger share, and not the index.
With 1.2 GB of cells, which pass the share, the list takes about 7% of a profile.

**What it does not help.** A tenant whose state passes its share still pays for each row's first use. A sale of 2.5 GB on one subnet opened at 240,000 gas a message, and took 12 s to fall to 35,000.

**The default** is 2 GiB, for a node with 4 GiB, and one constant gives both it and the node's default budget. The batches that may wait for a disk or a certificate were each bounded by that budget.
They now get a quarter of it, and so keep their 512 MiB. An upgraded subnet states 512 MiB, because its nodes' files still say so.

## The step at the share

A tenant's list begins when it passes its share. So one that passed it by a few percent paid as if nothing were in memory: 120,000 gas a message in [a sale's first second](one-show.md), against 18,000.

| Option | Verdict |
|---|---|
| Keep a list for every tenant, from its first byte | Not built. Tenants that fit would pay the list's 7% for nothing. |
| List the whole state as the tenant passes its share | Not built. One block would visit a gigabyte, and a tenant could pass back and forth. |
| **Price an unlisted node by the chance that it is on the disk:** (stored − share) / (stored − listed) | Chosen. It needs no new state, and comes to the full price once the list is full. |

For a tenant about 4% past its share, a block of 500 random reads now takes 3.8 million gas. It takes 0.67 million within the share, and took over 10 million before. A tenant with 25 times its share gains at most 4%.

**The cost.** A tenant that aims at its really cold rows underpays until it has listed a share's worth. It can begin a new list only by getting back under its share. `gas_pays_for_reads_from_the_disk` and its variants pass unchanged.
Their closest case is the first block of a tenant about 15% past its share, whose node has a sixteenth of that share in memory: 2.85 ns for a unit of gas, where 3 are allowed.
