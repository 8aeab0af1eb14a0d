# Waiting for memory

**Partly replaced:** the pool of spare buckets is now [slabs](memory-by-size.md), and each thread now has [a cache of freed blocks](allocator-cache.md).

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

## A second pass

The aim was a third off the state's thread. **It was missed**: the gain is about 15%.

`onsale --subnets 2 --scale 0.08`, on each of three 8-core EPYC VMs, old and new in turn. The figure is the thread's samples
divided by those of all other threads, which did not change. Two runs of one build differ by up to 6%.

| | Before | After | Gain |
|---|---|---|---|
| 12 s of a 20 s run | 0.338, 0.354, 0.360 | 0.302, 0.284, 0.292 | 11%, 20%, 19% |
| 42 s of a 50 s run, with a checkpoint | 0.374, 0.366, 0.379 | 0.316, 0.316, 0.316 | 16%, 14%, 17% |

The changes were measured in four groups, not one by one. The last two gains are no larger than the noise of a run.

| Group | Gain |
|---|---|
| Keys on the stack, and one buffer for rows. One pool for the messages of all cells. A cell's row written when its inbox runs empty. A module's keys remembered as prefixes, with the top of each map foreseen | about 3% |
| Reads foreseen, and a message's bytes. The keys of one cell foreseen by one walker. A block's buffers, and sealing's, kept for the next. Short names inline. A plain queue for cells that have had no gas | about 12% |
| Gas, stack and dirty bits in a second memory: wasmtime checks a global's type at every look, and a message took about eleven | about 3% |
| Buckets hashed as they are found. 32 keys foreseen at a time. Prefetching in checkpoints | about 2% |

What did not pay, in two or three runs each:

| | Result |
|---|---|
| A cache of freed blocks for each thread, in front of mimalloc | the allocator's share halved, but the thread gained 2% at most: the misses moved to whoever wrote the block |
| jemalloc | the thread was about 10% slower, mostly in page faults; a node took 200 MiB, not 250 |
| Handing out nodes in order of address, so that a path shares a page | nothing |
| Buckets of 510 bytes | nothing: less to copy, more levels |
| Making proofs at most every 15 ms, to wake less often | 2% at most, for 7 ms more on a read's median |
| Zeroing a cell's blank memory instead of copying it; no prefetch of the sibling in a descent | nothing, tried together |
| 64 keys foreseen at a time | 5% slower than 32 |

We had guessed that the allocator's 10% could simply be had, and that misses in the page tables made the descent slow. Neither held.

## What is left

The trie is 43% of the thread, and no one step of it more than a quarter of that. By our count a call copies about twelve branches
and three buckets, and each copy touches the old node, its sibling and the new one, and the first two again when the version is
freed. Prefetching overlaps those misses but does not remove them. Writing in place, with a log of what older versions held,
would; it is another design, and has not been tried. The kernel is 10%, about half page faults and half waking for reads. The
cells' own code is 10%.
