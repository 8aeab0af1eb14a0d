# Why a sale on the standard cells stalled

**Partly replaced:** the 63 segments and their cleaning are now [pages and twigs](pages-and-twigs.md).

## The problem

`onsale --subnets 1 --scale 0.5` [opened well and then stalled](one-show.md), while 13 nodes wrote 450 MB/s to one disk. We suspected that the log's syncs queued behind checkpoints.

We sampled each thread's bytes and the place where it waited, and logged every part of every checkpoint. Unless it says otherwise, a figure is from one run of 14 s, ahead of other work on a busy 32-core VM.

| | Before | With only the larger parts |
|---|---|---|
| written by a node, MB/s; of that, its log | 41.7; 6.6 | 27.6; 6.6 |
| the median checkpoint | 74 MB, in 28 parts and 1.03 s | 52 MB, in 9 parts and 0.97 s |
| of that time, spent waiting for the executing thread | 0.53 s | 0.26 s |
| the most parts seen | 53, in 1.69 s | 21 |
| large values among the bytes, nearly all unchanged | **43%** | 18% |
| a hold's worst p99, ms | 409 | 760 |

Neither run stalled. The second wrote less by luck, since its layout had left less to be moved. It waited longer because the disk was in a slow phase, with flushes of 2 ms against 0.2.
A third run, of the old build, got only 7 cores. It had 10 to 13 nodes writing in most seconds, executed for about the 15 to 25% of the time that rule H6 leaves, and took 19 s for a hold.
**So the stall's cause is inferred, and was not seen in one profile.** A checkpoint falls due every 2.3 s. If it takes longer, H6 slows execution to 15%, and the backlog then makes blocks longer and checkpoints more frequent. Three things used up that margin.

## Too many parts

Each part waits for the blocks that are ahead of it. A part was an eighth of what had changed, but that was reckoned as the growth of unsaved memory since the last checkpoint. Old versions are freed meanwhile, so the growth was often
near zero, and parts had the least size of 1 MiB.

A part is now an eighth of all that is unsaved. Once a quarter of the interval has run, it is 32 MiB. The table's second column had a finer rule, which sized each part by the time that had passed. It rested on the same poor estimate, and the simpler rule replaced it.

## Moving rows that had not changed

There are 63 slots for segments. Past 31, all segments under a 128th of the disk were emptied at once, even if wholly live. A state that has just been laid out has about 20 such, so a node rewrote up to 170 MB of ballast in the sale's first seconds.

That now gets a 32nd of what a checkpoint may move. The share doubles with each segment past 39, so slots still cannot run out.

## Freeing blocks on the log's thread

The log's thread removed pruned segments before it reported the sync that came with them. On a disk that is mounted with `discard`, it waited for every freed block. A file is now held open while it is removed, and is closed on another thread.
The samples showed those waits, but the gain was not measured by itself.

## What it gained

bf0a66cc, and the same without this page's changes and packing, ran in turn on a separate 32-core EPYC VM without AVX-512 IFMA. The sale lasted 12 s, on the seeds 43101 to 43103, and all six passed the checker.

| | Without | With |
|---|---|---|
| a hold's worst p99, ms (500) | 1,602; 597; 522 | **311; 321; 324** |
| the longest hold | 2,782; 702; 629 | 393; 421; 416 |
| written by a node, MB/s | 37.7; 36.2; 35.6 | 22.2; 21.1; 21.3 |
| the nodes' cores | 19.0; 18.1; 17.4 | 17.6; 18.5; 18.3 |

`--scale 1` on eight subnets was not run, nor a longer sale, in which [checkpoints grow](age.md).

## Do checkpoints delay the log's syncs?

Hardly, while the disk is well. Thirteen processes each synced 320 KB twenty times a second, beside thirteen that each wrote 75 MB every 2.3 s.

| A checkpoint waits for the disk after each | The log's sync: median; p99, ms | A checkpoint, s |
|---|---|---|
| **2 MiB, with `fdatasync`** | 3.3; 9.2, and 3.9; 8.3 | 0.08, 0.09 |
| 512 KiB, with `sync_file_range` | 3.5; 8.1 | 0.10 |
| 256 KiB, the same | 3.3; 6.1, and 3.7; 8.1 | 0.14, 0.16 |
| 128 KiB, the same | 3.6; 9.5 | 0.23 |

So our first guess was wrong, and the rule stays. We could not bring about the disk's slow phases, in which smaller writes may gain more.
An idle I/O priority was not tried: beside logs that never rest it would starve the checkpoint, and so bring on H6.

## What a checkpoint holds

Without the ballast, one of 70,000 calls had 17 MB of accounts, 13 of nonces, 12 of branches, 4 of outcomes and 2 of cells' rows. Buckets are now [packed](write-amplification.md#packing-buckets).
These would write less again. They were reckoned from those sizes, and not built:

| | Gain | Why not |
|---|---|---|
| Append the changed rows, and write the trie at every fifth checkpoint | under 2 times | A restart must apply the rows, which takes about a third as long as executing their calls. |
| Write a bucket as a patch on an older record | under 2 times | Most cold lookups take one more read. |
| Twice the interval | 1.4 to 1.7 times | A subnet could no longer answer within 5 s of a power cut. |

## The executing thread's share

At 100,000 calls a second that thread spent 13% of its time on checkpoints, and packing adds to that. These are its milliseconds in `figures checkpoints`, on a very busy machine. Each build ran beside the first, which is given second.

| | Walking and marking nodes | Measuring buckets |
|---|---|---|
| A second walk fetches 16 subtrees at a time, ahead of the first (7534860a) | 1,093; 1,526 | 960; 891 |
| and entries are compared 16 bytes at a time (bffe2ee7) | 1,206; 1,613 | 358; 980 |
| and the second walk follows cleaning too (c5aff783) | 1,287; 1,944 | 353; 1,227 |

So the look-ahead pays for packing, and little more. Encoding on the writer's thread would remove the rest. It needs nodes' places and statuses, which only the owner may read, and was not built.
