# Fewer and cheaper checkpoints

**Partly replaced:** who encodes a checkpoint is now [the writer](checkpoint-thread.md), and the layout is now [pages and twigs](pages-and-twigs.md).

## The problem

In `onsale --scale 0.6`, 104 nodes wrote 454 MB/s to one disk, which was all that it could take. About 280 of that were checkpoints. Votes' syncs waited behind them, and holds took 2.1 s with a third of the cores idle.

- A checkpoint was due after 1.5 billion gas, so that a restart replays for 3 s at most. But gas is priced for the worst case on one thread. A call of the sale counted as 45 µs, and took 11.
  A [cold call](bugs/bug-330-cold-state-collapses.md) counted as 270 µs, and a wide subnet's blocks as if they ran on one thread.
- All nodes count the same gas from the same lull, so all wrote at the same height.
- The executing thread copied every changed leaf, and gave the writer 1 MiB at a time. Each part waited for a block, so a busy node saved 20 MB a second.

## When to write

| A block's replay counts as | Verdict |
|---|---|
| its gas, divided by the width | One cell can take all of one group's gas, so a replay could be eight times as long as counted. It does nothing for cold rows. |
| its gas, with a discount on the price of the disk | A cell whose reads depend on each other really takes that long. |
| the executing thread's CPU time | It misses the disk, and the other threads of a wide block. |
| the time that it took | A machine that is short of CPU would write more checkpoints, and so become shorter. |
| **that, less the wait for a processor, times 1.5, and never more than its gas** | Chosen. One rule covers width, cold rows and quick machines. |

Records that were prefetched add 4 µs each, since a replay has to wait for those too. Signatures are checked on other threads, so a block's bytes are now a floor on its cost, and are not added to it.

The price is a longer replay in the usual case: up to 1 s of execution where it was 0.4. A block that was quick only because its rows were in memory replays more slowly than counted. Gas had that gap too, for every tenant within its share of memory.
The simulator has no stopwatch, and so still tests the worst case.

After a lull, each node's first checkpoint comes early by its own share of the interval. We considered fixed turns in a running sum of gas instead. A checkpoint covers only the certified height, so the limit
would come just before each turn, and both would fire.

## Who copies

A leaf's slot now holds the length of its record. So the executing thread gives a leaf its place without reading it, and the writer copies the bytes through a buffer of 128 KiB. A large checkpoint has about eight parts, and the writer
syncs after each 2 MiB.

Writing past the page cache would save the kernel's copy, which is half of the writer's time. It was not tried, because a restart and every read of an evicted node would then go to the disk.

## What it gained

`onsale --scale 0.6 --seconds 20` ran on a separate 32-core EPYC VM, 21cad0fb and 5496f19b in turn, on seeds 33003 to 33005. These changes and [the shorter records](write-amplification.md) were measured only together.

| | Before | After |
|---|---|---|
| bytes written for a call by each node, with its log | 622; 701; 728 | 439; 573; 595 |
| the checkpoint's thread, ms a second | 3.9; 4.8; 2.9 | 2.9; 3.1; 2.6 |
| the executing thread, ms for a billion gas | 427; 412; 402 | 393; 388; 344 |
| holds' median, s | 3.6; 2.9; 2.8 | 2.6; 2.1; 1.8 |
| their worst p99, s | 14.9; 13.3; 13.1 | 12.8; 11.2; 11.8 |

That machine ran out of CPU under both, and not out of disk, so the sale missed its target by far. Whether a quicker machine's disk now keeps up has not been measured.

With faults, `onsale --subnets 1 --scale 0.125 --faults chaos --seconds 45` passed the checker in one run at 533cbe57, and restarted nodes served within 1.2 s. So did four nodes at a third of that load with `--live --cold --memory-mib 32 --width 4`.
Restarts on a machine that is short of CPU have not been measured.

## A long sale

The line Age takes 30 minutes on 13 nodes, and has not been run. As a stand-in, one node played the calls of such a sale five times as fast, without reads or restarts, and with no check of the record. Each figure is from one run at 5496f19b.

| Cache | Memory in minutes 10, 20 and 30, MB | Bytes written for a call |
|---|---|---|
| 2 GiB | 964; 1,043; 1,084 (**12%** more) | 455; 505; 534 (**17%** more) |
| 512 MiB | 897; 941; 984 (9.7% more) | 447; 442; 398 (**11%** less) |

So the line's 10% is probably missed. Each new pair of a user and a section adds a nonce that never goes, so the state grows, and a checkpoint's changes share fewer buckets.

## Reads on the executing thread

Two kinds of cold read were found on the way. These are counts from the state's tests.

- The first part of a checkpoint after a start cleaned without reading ahead, and the look-ahead ran far past large subtrees. In `other_threads_can_read_what_cleaning_will_move` the executing thread waited for 85,000 to 112,000 of 260,000 records,
  and now waits for 8,400. Our first guess was the short runs beside moved paths. Reading those ahead changed nothing.
- Pruning outcomes read each old chunk back only to delete it. A range now loses whole subtrees unread.
