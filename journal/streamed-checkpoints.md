# Checkpoints that touch little memory

**Current.**

## The problem

In the launch on one machine, 13% of the machine zeroed fresh pages, and the checkpoint's thread took 9%, nearly all in the kernel. A virtual machine's host takes free pages back, so a fresh MiB cost 1.6 ms here.

We counted `kmem:mm_page_alloc` by thread, through 21 s of `onsale --subnets 2 --scale 0.2 --cell-kib 5`. A node's checkpoints touched **100 MiB of fresh memory to write 28.**
A part was encoded whole before any of it was written: its pages, and lists of about 350 bytes for each page. Those grew by doubling, in 128 ranges, on four threads that lived for one part. By the next checkpoint the allocator had given it all back.

## Options

| Option | Verdict |
|---|---|
| Never give memory back (`MIMALLOC_PURGE_DELAY=-1`) | 2% of a node's CPU in one overloaded sale, which is within the noise. The first checkpoint pays all the same, and a node keeps its peak |
| No huge pages | The state's thread took 12% more, and the checkpoint's 50% |
| Keep a part's buffers for the next checkpoint | The same 50 MiB for ever. Not built |
| Smaller parts | Each waits for a sync and for the state's thread. Not built |
| **Write a part as it is encoded** | Chosen |

The walk now pauses after a *stretch* of 64 KiB. The twigs above that are made at once, both are appended, and the buffers are used again.

- A pin must not wait for the disk, so it ends with the stretch. The walk therefore pauses only below unsaved branches, which keep their children. Without that rule `a_checkpoint_is_written_in_small_stretches_between_which_the_whole_cache_may_turn_over` fails.
- Twigs need the stretches in order. Whichever thread hands in the next one writes it, and a thread that is too far ahead waits (`in_order.rs`).
- The format is the same. In a store of under 4 MiB, a part's twigs now lie between its pages, and not after them.

## What it gained

One sale each, on a crowded machine. The counts are steadier than the times.

| For a node, in 21 s | Version 18 | Stretches of 128 KiB that grow by doubling | Of 64 KiB, allocated at once | With more ranges and larger writes, as it is now |
|---|---|---|---|---|
| calls a second | 10,100 | 9,600 | 9,000 | 10,700 |
| fresh MiB of the checkpoint's threads, without the page cache | 100 | 43 | 10 | **19** |
| of the state's thread, which had used some of the former again | 62 | 81 | 54 | 54 |
| of all threads, with the page cache | 325 | 291 | 200 | **205** |
| the checkpoint's own thread, µs a call | 1.4 | 0.9 | 0.8 | 0.5 |

The last two columns also have [fewer laps](trie-writes.md#laps), and the last has other work on the verifiers and the allocator. The last row leaves out the encoding threads, which end with their part.
At 1.6 ms a MiB, 80 MiB are 1.2 µs a call. What is left is mostly the state's growth, the verifiers' scratch, and 50 MiB of page cache for the log and the checkpoints.
The second column was a surprise. Each size that a growing list passes through takes a page of 512 KiB on each thread, and a huge page is zeroed whole.

The packing of buckets is now one loop, with its length in a register, and a table to count bits. That saved a fifth of packing, or 0.1 µs a call.

## What it cost

`figures encoding` ran old and new side by side, on a crowded machine. These are the means of the time that passes, in µs for a call.

| | Files in memory: before | After | On a disk: before | After |
|---|---|---|---|---|
| one thread | 1.38 | 1.07 | 2.19 | 2.39 |
| four threads | 1.26 | 1.49 | 2.85 | 3.13 |

So a checkpoint takes less CPU, but a tenth longer on a disk, and a fifth where its threads have to wait for a core and for each other. With 32 ranges for each thread and writes of one stretch it was worse, so there are now 256, and writes of 256 KiB.
Four threads gained little in either build. One subnet at 150,000 calls a second, for which they exist, has not been played again.

## What did not pay

The walk waits for each node in turn, which is a third of the encoding. A scout that went ahead through the 16 or 32 leftmost subtrees made it **5 to 20% slower** with a lead of 1,000 to 2,500 nodes.
With a lead of 600 and stretches of 96 items it saved under 0.1 µs a call. We guess that the addresses' translations do not last longer than that. It was dropped.
