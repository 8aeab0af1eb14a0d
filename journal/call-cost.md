# A cheaper call, and a pool for busy machines

**Partly replaced:** the pool of spare buckets is now [slabs](memory-by-size.md).

## The problem

A call took 10 to 12 µs on one thread, where the aim is 8, and 2.9 to 3.5 on eight, where it is 2.5. [Earlier tries](cheaper-calls.md) were lost in the noise of a shared machine, on which one build's runs differ by a third.

## Measuring

Each variant ran in a process of its own, on the same saved calls of the execution benchmark. They took turns block by block, and a figure is the median ratio over 63 blocks. At width 1 they also shared one core, and CPU time counted.
Two copies of one build then differ by under 1%, even at a load average of 100. At width 8 they differ by 10% or more. Commit 7920c14d has the switches, and timers for a block's steps.

Samples with their callers showed two descents that nothing had prefetched: a handler's own reads, with 4.3% of the thread, and the row of the cell that a message is sent to, with 3.4%.

## On one thread

Each row is the time without that one change, against the time with all. Where there are two, the first was measured before the fourth row was built, and before absent keys were followed to their leaves.

| Change | Without it | |
|---|---|---|
| A map's key is guessed from the message's arguments, context or client | +2.5%, +5.0% | [An earlier try](waves.md#what-did-not-pay) saw no gain. A prefetch must also follow an absent key to the leaf that its read will end at |
| Cells under a turn's gas run in passes, in the order of their handles | +1.4%, +8.3% | They ran in the order of their gas, which is random among cells |
| A prefetch leaves siblings to the hashing | +1.2% | |
| Messages within a tenant are delivered 32 at a time | +4.0% | |
| Spare buckets are limited by bytes, so there are more small ones | +1.0% | At the edge of the noise |
| Keys go down the shared top of the trie as one | not measured apart | |
| Guessing for 32 cells at a time, in place of 16 | −1.3%, −0.3% | Not kept |

## Against version 11

2aa230a9 and 5499c77e ran in turn on a separate, quiet 32-core EPYC VM. These are µs a call.

| Width | 2aa230a9 | 5499c77e | Aim |
|---|---|---|---|
| 1 | 9.88, 8.89, 11.02 | 8.17, 8.83, 8.61 | 8 |
| 8 | 3.13, 3.09, 3.18 | 2.40, 2.47, 2.75 | 2.5 |

## On eight threads

The serial steps were already small: 0.35 µs of 8.3 on a quiet core. A wave's time is its slowest group's, and on a busy machine that was 1.6 times the mean.

| Option | Time against rayon's pool, four comparisons at a load average of 100 | |
|---|---|---|
| **A pool whose threads sleep at once, and are not waited for until they have a task** | −16%, −18%, −6%, −9% | Chosen. [We had dropped it](waves.md#what-did-not-pay) on one sale. At width 2 it gained 2%. Its one `unsafe` line's tests report nothing under ThreadSanitizer |
| Two groups for each thread | about −10%, with four threads | Not built. Two copies of the control differed by up to 23%, and grants, budgets and a wave's gas would all change |

A node now also frees old versions when its worker is idle, and not at the start of the next block. That took 0.25 µs a call.

## A mistake: touching memory ahead of the heap

First touches of huge pages were 6% of the thread, and each holds up a whole wave. So a thread allocated 128 MiB before each block, touched it and freed it, to leave the allocator warm pages.
It showed no gain, and we landed it all the same. In a real sale it took up to 0.9 of a core for each node, and spoiled two of our own measurements. mimalloc gives any block of 32 MiB back to the system at once, so each block zeroed all of it again.
It was removed in 7b103606. The same setting turned out to cost [checkpoints](one-show.md#version-12) too. With that changed the idea may work, but it has not been tried again.

## What is left

The trie still has about half of the time, nearly all of it waiting for memory, and the cells' code 13%. Accepting and running each walk to every cell, and doing both in one pass might save 5 to 10%. It was not built, since it changes the order on which fairness rests.
