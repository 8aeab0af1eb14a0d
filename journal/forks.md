# Several writers of one trie

**Current.**

## The problem

Groups of cells should run side by side, but the trie had one writer. About half of the executing thread's time was the trie's: descending, copying paths, hashing and freeing.
Copying a branch also counted a new holder of each child, so even writers of different cells would have raced at the top of the trie.

## The options

| | Verdict |
|---|---|
| A subtree for each cell, and a thread that links and hashes them beside the next block | The starting design; not built. No bucket could hold two cells' keys, so every root would change, with a migration that visits every cell. A cell's queues would have to move under its prefix. |
| Cut the trie along the edges of key ranges, and join the parts afterwards | Not built. The parts share no node, so counting could stay as it was. But a part could read nothing outside its ranges, and finding each edge may read the disk. |
| Atomic counts of holders | Not built. It adds two locked instructions to each copied branch, on one thread too. |
| **Forks: each is a copy-on-write view of the whole trie, and a three-way merge joins them** | Chosen. The shape, the roots, the proofs and the files stay as they are, and a fork has the type of the state itself. |

## How it works

- **Nodes are counted at the commit.** A node made since the last one is *fresh*, and does not hold its children, because the newest version does. Hashing must read each child anyway, and counts it then.
  The price is that branches are evicted only between blocks. Leaves are also evicted within one, once memory is a sixteenth over its budget, but not while there are forks.
- **A copied branch remembers its original.** Where two forks have copied one branch, the merge goes on into its sides. A subtree that one fork changed is taken whole. Anywhere else, the later fork's changes are found by comparing
  the leaves that it replaced, and are made again by their keys. Equal positions would not do in place of the original: a branch does not store its prefix, so two at one position may stand for different keys.
- **A fork reads cold nodes itself,** and takes a lock only to put them in the table. So forks wait for the disk side by side.
- **Hashing and freeing go down breadth first.** Once 2,048 nodes wait, they are dealt out to the pool. A node is in one version only once, so the threads share no count. A small block never gets that far, and wakes no thread.

## Testing it

The tests in `forks` run up to five forks on real threads, for several waves a block, with keys that share buckets. Each root must be that of a plain map's contents, and the depths must be the same with no memory budget and with all in memory.
That held for 500 seeds. They and `versions` report nothing under ThreadSanitizer, run [as before](concurrent-versions.md#testing-it).

## Figures

`figures forks` writes 24,000 of two million rows in each block. These are nanoseconds a write, over three runs on 16 cores of a busy machine. It starts new threads for each step.

| | Put | Fork and join | Hash | Free |
|---|---|---|---|---|
| no forks | 1,420 to 1,670 | | 650 to 800 | 320 to 450 |
| eight ranges of cells, on one thread | 1,460 to 1,630 | 5 to 18 | 440 to 550 | 110 to 130 |
| on eight threads | 440 to 510 | 5 | 380 to 480 | 180 to 200 |
| interleaved cells, on eight threads | 440 to 550 | 38 to 46 | 380 to 490 | 180 to 210 |

**Hashing and freeing gained little or nothing from the threads there.** We do not know whether that was the busy machine, or that a node is hashed on another core than wrote it. A fork could hash its own nodes before the join.

The second row was a surprise: one thread did better in eight shares than in one. A large block's frontier outgrew the cache, so its prefetches were lost. Every thread now finishes 128 subtrees at a time.
Side by side on a busier machine, that took the first row's hashing from 1,270, 908 and 677 to 668, 793 and 406, and its freeing from 646, 398 and 266 to 226, 298 and 158.

## One thread

A read now remembers its place in the bucket, so the write that follows does not search again. With all of these changes, `figures blocks` took 3.98, 2.29 and 1.97 µs a write, where version 10 beside it took 5.72, 2.43 and 2.52, on a very busy machine.

In the sale the trie still takes about 4 µs a call, against a floor of 2.4. A profile by source line is flat: nearly all of it is waiting for memory, and the worst line, the load of the next node in a descent that nothing foresaw, has 4% of the thread.
