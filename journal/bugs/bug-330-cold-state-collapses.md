# Bug 330: a sale on cold state collapsed

**How it showed.** In the first full run of `drill cold-state`, 625,631 events were waiting after 113 s. They drained at under 1,000 a second, with about 7 of 32 cores in use.

We found three causes. The first is a limit of the test's machine, and still stands. The figures are from a busy 32-core machine, one run each, of
`onsale --subnets 1 --scale 0.125 --users 1750000 --cell-kib 305 --live --cold --memory-mib 128`, for 14 or 20 s. The sale offers 7,500 calls a second.

## Thirteen nodes need more reads than one disk gives

| | Reads of the disk a second | MB/s | Messages a second, of 12,500 |
|---|---|---|---|
| one node, which also serves all 15,000 clients' reads | 28,900 | 202 | all |
| four nodes | 66,900 | 449 | 7,300 |
| four nodes, with the fix below | 65,100 | 438 | 7,600 |
| the same, with the kernel's read-ahead off | 74,100 | 373 | 8,300 |

The disk gave no more. A probe with single pages gets 90,000 to 100,000. A call takes two to three reads on every node: at least one for the cold branches above its row, and one for the bucket. So 13 nodes need about 250,000.
Even one read a call would be 97,500, so **we see no layout that would let 13 nodes pass on this disk.** They need a disk each, as they would have in use. The drill now reports both rates, and takes `--nodes`.

Past that limit the rate falls further than it must. Each node has up to 64 reads at the disk, so a read waits for hundreds of others, and the few that execution makes itself then take most of a block's time.
Thirteen nodes on a quarter of that state answered 900 calls a second.

Turning read-ahead off was not kept. A start scans the outcomes, and snapshots and cleaning read leaves in order, so each would need a read-ahead of its own.

## Checkpoints counted the price of the disk as time

A cold call costs about 260,000 gas, so the sale used 2 billion a second, on a thread that was 40% busy. Rule J8 made a checkpoint due after 1.5 billion. Whenever one took over 0.7 s, rule H6 slowed execution
to 225 million gas a second, which is 870 calls. That is by calculation: in the runs above the disk gave way first.

**Fix.** Both rules now count [the time that a block took](../checkpoint-cost.md).

## Blocks of one core's gas are too small

Eighteen blocks a second have 2.7 billion gas. The first seconds, when no node of the trie is listed as warm, need more. So one node with a disk to itself refused calls at the opening: its median hold took 170 ms, and its p99 5.9 s.

We did not lower the price. A call pays for about twelve nodes at 20 µs each, and its two or three reads take 90 µs each if a cell makes them one after another.

**Fix.** A subnet with cold state needs three cores anyway, for its readers. It states [a width](../waves.md) of 4, which multiplies a block's gas, and whose groups wait for the disk side by side.

## On a separate machine

These ran on a 32-core EPYC VM with no CPU stolen, at 5496f19b, which also has the fix of [bug 331](bug-331-old-versions-fill-memory.md). Each is one run of the same sale at a width of 4, and passed the checker.
They overlapped with each other and with two more nodes, and used about half of the cores.

| | Holds: median; worst p99, ms | Buys' p99 | Looks' | Cores a node |
|---|---|---|---|---|
| 13 nodes, 1.6 GB each, disks in memory, 40 s, before the changes to checkpoints and eviction (21cad0fb) | 291; **577** | 603 | 62 | 1.28 |
| the same, after | 238; **515** | 517 | 56 | 1.23 |
| one node, **25 GB, cold,** with 2 GiB of cache, 60 s | 140; **1,150** | 740 | 73 | 2.37 |

All miss the 500 ms for holds, but none collapses. The first row shows that quick disks and the width are enough for that. Checkpoints are quick there too, so it says nothing of the second cause.

The 25 GB took 298 s to lay out. The node peaked at 3,223 MiB, made 22,200 reads a second and wrote 3.9 KB a call, with its log. Execution fell behind only in the third second, and was busy for 60% of the time at first and 38% at the end.
We infer that the p99 is that of the calls which were refused then, and waited for their clients to try again.

A tenant over its share whose rows in use are few no longer opens slowly. With `--nodes 4 --cell-kib 500` and disks in memory, holds took 247 ms at 21cad0fb and 298 after, and 206 at a width of 2.

## What the readers cost

On the busy machine, one node with 1.6 GB used 2.85 cores: 1.47 for dry runs, 0.49 for cold proofs and 0.40 for execution. Two thirds of the dry runs' time was in the kernel, mostly in waking and switching threads, at about 45 µs for each read on this VM.
Submitting reads in batches would save much of that, but a handler would have to be stopped and run again at each cold row. It has not been tried.
