# Waiting for memory

## The problem

In the first profile of the on-sale (two subnets at the launch rate, on the 32-core Xeon) the state's thread was 52% of a
node's CPU. Running the cells was a small part of that. The descent through the trie was 28% of the thread and the system's
allocator 22%. Even after the changes below, two thirds of the descent's samples are on one instruction: the load of the next
node. By our estimate a block touches 4 to 8 MB; 26 processes share the caches, and each level of a descent waits for the one before.

## What we tried

One subnet of 13 on an 8-core EPYC VM, samples of the state's thread in 8 s. The VM's speed drifts by a third, so the last
column divides by the samples of the driver, which did not change. One run each.

| | Calls/s | State's thread | Against the driver |
|---|---|---|---|
| before | 6,000 | 5,089 | 4.75 |
| descents in step, with prefetch | 6,000 | 4,378 | 4.09 |
| the same | 7,500 | 5,177 | 3.74 |
| and freed buckets reused | 7,500 | 6,328 | 3.22 |

**Descents in step.** A block knows its calls' cells and nonces ahead, so sixteen descents go down together, each asking
for its next node before any is read. It does not know the keys that a cell will use. But cells that share a module lay out
their stores alike, so the last two keys that the module read serve as the guess. An earlier attempt at the same thing, with
plain loads and in a benchmark of one process, had gained nothing and was dropped; we think that one process has the cache
to itself.

**Reusing buckets.** The allocator threads its free list through the freed blocks, so taking a cold one is a miss that
nothing can foresee: 9% of the thread. A plain stack of spare buckets can be prefetched.

## What is left

The descent is still the largest item. Half of it is reads by cells whose guess was wrong, and a quarter is proofs for
reads, which are not yet foreseen. Nothing else is above 10% of the thread.
