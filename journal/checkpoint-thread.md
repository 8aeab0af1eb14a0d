# Checkpoints off the executing thread

**Partly replaced:** cleaning within a checkpoint is now [a cleaner of its own](pages-and-twigs.md), and a part is [written as it is encoded](streamed-checkpoints.md).

## The problem

At 100,000 calls a second the executing thread spent [13% of its time on checkpoints](checkpoint-stall.md#the-executing-threads-share), in pauses as long as a block. It walked every changed node, measured each packed bucket and encoded the branches.
For cleaning it also loaded cold nodes into the cache, only to write and evict them again. The writer could not do that, since only the owner could read a node's place and status.

## Options

| | Verdict |
|---|---|
| The writer also stores places and statuses | The owner would do nothing at all. But it could evict a node whose file it had not been given yet, and its count of unsaved bytes would lag. Not built. |
| The writer keeps its walk from part to part | Saved nodes on its stack may be evicted meanwhile, unless it pins the table, which stops all freeing while a disk is slow. Not built. |
| **The writer reads the version as any reader does, and returns a list of places** | Chosen. |

Each part begins at the root again, and passes by what is saved. It is encoded in memory, so the pin ends before the first write. The last part writes the manifest too, so a small checkpoint still takes one trip.

A node that cleaning moves may be evicted and loaded into another slot while the part is out. So the list names it by its parent, and the owner follows the list only as far as nodes are in memory.

Cleaning used eight of the prefetching threads, and three rules for how far to read ahead. The walk that fetches nodes into the processor's cache now also asks the system for cold ones, without waiting, so one thread keeps hundreds of reads at the disk.
That removed those rules, the one that hurried a late checkpoint, and the pass that measured buckets. The files' format is the same.

## What it gained

2aa230a9 and 6288853e ran in turn on a separate 32-core EPYC VM without AVX-512 IFMA. The second also has the changes to [caches](small-caches.md) and [downloads](fuller-downloads.md), which these runs do not use.
The first three rows are the last checkpoint of `figures checkpoints`. The sale is `onsale --subnets 1 --nodes 4 --scale 1 --cell-kib 10 --width 4 --seconds 15`, which is 60,000 calls a second, on the seeds 54101 to 54103. All passed the checker.

| | Before | After |
|---|---|---|
| a checkpoint's time on the executing thread, ms | 201; 210; 233 | **12; 17; 15** |
| its longest pause | 15; 14; 19 | 3.6; 4.2; 4.3 |
| its parts | 20 | 6 |
| a hold's median | 323; 294; 306 | 287; 287; 289 |
| its worst p99 | 1,183; 379; 435 | **359; 368; 367** |
| a node's cores | 2.95; 2.87; 3.06 | 2.86; 2.81; 2.92 |
| its peak memory, MiB | 1,511; 1,381; 1,399 | 1,493; 1,493; 1,515 |

So it costs about 100 MiB, probably for the part that is encoded in memory. That buffer has since stopped growing by doubling, which was not measured.
Short runs of branches beside a changed path are still read one at a time, though now by the writer.
