# Checkpoints off the executing thread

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
