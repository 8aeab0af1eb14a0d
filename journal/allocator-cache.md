# A cache of small blocks in front of mimalloc

**Current.**

## The problem

In half of the launch, mimalloc's functions took 4.7% of the nodes' CPU, nearly all of it to allocate. Four fifths of `mi_wmalloc_small` lay on one instruction, which loads the link from the block that it is about to give out.

mimalloc puts a freed block on a second list, and turns to that only when a page's first list has run out. So even a value that lives for a microsecond moves through all of a page's free blocks, and with 104 nodes on 32 cores those are in no cache.
Each is found from the one before, so the processor cannot foresee it either.

[An earlier cache](cache-misses.md) had been dropped, since it gained the state's thread 2% at most. It was not measured on the other threads, and had no prefetch.

## What we tried

One build, with the options chosen from the environment, ran each on half of the nodes of one sale of two subnets. Two halves with the same program differed by up to 1.8%.

| Against neither | A node's CPU for a call |
|---|---|
| Prefetching the next block of mimalloc's list | -0.2% |
| A stack of 32 freed blocks for each thread and size, up to 1 KiB | -0.3% |
| **Both** | -4.6%; -1.6%; -2.8% |

That is too noisy, so we also counted samples within each node. With both, the allocator's share fell from 5.7% to 3.4%, and from 5.6% to 3.7% with the halves swapped. `memmove` and `memset` rose by 0.2, and the signatures and hashes, which did not change, by a fiftieth of their share.
Without the prefetch that share was 3.6% against 3.1%, and the node took 1% more.
**So the gain is about 2% of a node's CPU, or 1 µs a call.** The drivers use the same allocator, which was not measured apart.

mimalloc takes a slower way for each block of over 1 KiB. Keeping six of each size up to 16 KiB took the share from 3.4% to 2.7%, in one sale, or another 0.3 µs. Keeping 200 small ones in place of 32 changed nothing.

## What it costs

- A thread keeps at most 800 KiB, and gives it back when it ends.
- A crate of `unsafe` code, of about 100 lines. It relies on each block being freed with its own layout, as Rust requires and mimalloc mostly forgave.
- The prefetch reads the link that mimalloc has left in the block, in two instructions of x86-64 assembly. Were that link to go, the prefetch would be useless but harmless.

## What is left

Blocks that another thread frees, such as a batch's calls, still come back cold through mimalloc. Only fewer allocations help there.
