# What a write costs the trie

**Current.**

## The problem

The trie is 43% of the state's thread in the launch, or 8 to 9 µs a call. To see why, we recorded one node's operations through 25 s of a sale, and replayed them on two builds of the crate in one process, block by block in turn, with the caches emptied between blocks and BLAKE3 held to AVX2.
Equal builds differ by up to 3% there.

A call has 9 gets, 4.2 puts and 7.8 prefetched keys. It copies 11 branches and 26 cache lines of buckets, and hashes both.

| µs a call | Operations | Commit | Freeing a version |
|---|---|---|---|
| as in a sale | 5.2 | 2.1 | 0.76 |
| without prefetching | 9.3 | | |
| just after the same block has run | 3.7 | | |

**The floor** of this design is about 3.5 µs. By our count that is 125 missed lines at 16 ns, which is what independent loads took here, 37 compressions at 18 ns, and 13 descents of six levels that take 25 cycles each. A dependent miss took 180 ns.

## What paid

| Change | Its own gain |
|---|---|
| A changed bucket is put together in its slab. It used to be built in a fresh allocation, copied and freed | 6 to 8% of the operations, or 0.4 µs |
| The owner keeps what two blocks need of the slots and blocks that it frees, up to a 32nd of the cache. It used to put them all back into the table's bitmaps after each 64 KiB | 16 to 18% of freeing, or 0.15 µs. Never putting any back gave 28% |
| Fewer laps | In the sale's profile they took 1.9% of the thread, or 0.35 µs |

### Laps

[Laps](memory-by-size.md) ran all through a sale whose cache was a tenth full. Memory was kept up to the recent peak of what was in use. But each size of leaf has its own peak, so the slabs always had more than that, and each release of a pin began a lap.
Within the budget, a lap now needs a surplus that has lasted through a whole period of 512 heights. Memory still goes back within 1,024 heights, and at once beyond the budget.

## What did not

| Tried | Result |
|---|---|
| Hashes apart from the slots, which halves the memory that descents touch | Operations the same, and the commit 12% slower |
| Fuller batches for the hash | 95% of branches and 87% of buckets' blocks are in full batches of 16 already |
| A bucket searched 32 bytes at a time; one comparison with the last key in place of two; the prefetcher's keys divided by their first word; no load of a word that was stored in halves | Nothing, all together. The profile had shown stalls at each, but they moved on to the next load |
| Prefetching only a leaf's first line; touching that; fetching one leaf for each get; fetching all leaves last | Nothing |
| Prefetching leaves into the second cache (`prefetcht1`) | 2 to 7% of the operations. In a loop of its own, this Zen 4 dropped about half of a burst of `prefetcht0`. It needs `unsafe`, and we could not try other processors |
| The same for slots | Nothing in descents, and 7% worse in the commit and in freeing |

We had guessed that missed translations were the limit, since the samples lie on the prefetching instructions. The first row speaks against that.

## What is left

Every written bucket is read, copied and hashed whole, and the root's definition fixes its size. Writes cannot be put off until the commit, where they could be sorted and streamed, since gas depends on the depth of each key at that moment.

## Cold state

Two sales of `--subnets 1 --nodes 4 --scale 0.05 --cell-kib 20 --live --cold --memory-mib 32 --width 4` had these changes and [streamed checkpoints](streamed-checkpoints.md) on two nodes, and neither on the others, each way round.
A call took 126 and 130 µs with them, and 127 and 128 without. So they neither gain nor cost there. Both passed the checker.
