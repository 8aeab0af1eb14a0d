# Memory by size: why a node grew with its age (bugs 3300 and 1926)

**Partly replaced:** within the budget, [laps are rarer](trie-writes.md#laps).

## The problem

With its cache full, [a node grew from 586 to 710 MiB](age.md) between minutes 9 and 29 of a sale. No gauge grew. Earlier rounds had blamed pools of threads and the unused parts of huge pages, and both guesses were wrong.

We wrapped the allocator to count live bytes by size, and logged those every 5 s beside its own count of pages, and the table's. This is one node with 10 GB and a budget of 820 MiB, while its store was aged and then in the sale. All figures are MiB.

| | While ageing | In the sale |
|---|---|---|
| resident | 2,098 | 2,079 |
| nodes in use, with their slots | 925 | 330 |
| the table of slots, and how much of it is vacant | 314, 18 | 314, 158 |
| blocks of up to 1 KiB: live, and the pages that they lie in | 661, 807 | 270, 482 |
| twigs, likewise | 434, 530 | 429, 541 |
| resident, but in no page or block | about 330 | about 500 |

**Nothing leaks. The budget bounded the sum of what is in use, and the process kept the sum of the peaks.** Slots, each size of leaf, and the allocator's huge pages are separate pools, and none gave memory to another:

- The table of slots never shrank.
- A page of the allocator holds one size, and any one live leaf keeps it.
- With huge pages, mimalloc gives memory back only in whole 2 MiB. A few live pages of 64 KiB keep each of those.

A sale's cache turns from the opening state's large rows to buckets of nonces, which have other sizes and need more slots. So one pool after another reached a new peak.

## The options

| Option | Verdict |
|---|---|
| Have mimalloc purge in steps of 64 KiB | It splits huge pages all through the heap, and mends only the third cause. [Added later](slow-subnet.md#the-rest-was-the-allocators-huge-pages) |
| Copy each leaf that the sweep passes ([bug 1925](bugs/bug-1925-half-empty-pages.md)'s fix) | The copies fill the holes of the same sparse pages, since the allocator prefers none. Removed |
| A log of leaves, with a copying collector | It has no sizes at all. But at 85% full, evenly rewritten leaves are copied 3.5 times, which by calculation is a fifth of the executing thread at 150,000 calls a second. Not built |
| Count the process's memory against the budget | Evicting frees no page, and the cache would depend on the allocator. Not built |
| An array for each size of leaf, whose lowest vacant block is taken first | Built in 307d8a6d, and **worse than before:** 502 MiB against 446 in the sixth minute of a sale with a budget of 128. Each of some 25 arrays ends in a huge page of its own |
| **One array of slabs of 32 KiB for all sizes, and one of slots. The lowest vacant block is taken first** | Chosen. An empty slab serves any size, and a steady load moves nothing. When the mix changes, what is in use gathers at the start, and the rest goes back in whole huge pages |

- Vacant blocks are bits, and a writer takes 32 blocks or 512 slots at a time. So freeing a leaf touches none of its bytes, and the pool of spare buckets is gone.
- Leaves that stay in use are moved by a *lap* of the table, which is due once a 32nd of the cache could be freed. A pointer from each block to its slot would spare the lap, but cost a cache miss in every write.
- A pin makes the need rise and fall every 5 s. So within the budget, memory is kept until it has lain vacant for 512 to 1,024 heights.
- Leaves over 8 KiB, and twigs, stay with the allocator.

A wrong turn: the first test counted resident pages with `mincore`, and showed almost no gain. A slot that has been given back and is only read is the system's page of zeros, which `mincore` counts.

## What it gains

Two sales ran side by side, once, with `--subnets 1 --nodes 1 --scale 0.0625 --memory-mib 128 --seconds 1800`. The newer build also has the queues for eviction, and [bug 3101](bugs/bug-3101-cold-rewrites-overshot-the-cache.md)'s fix. These are means of the resident MiB over two minutes.

| About minute | 1 | 5 | 9 | 13 | 17 | 21 | 25 | 29 | From 9 to 29 |
|---|---|---|---|---|---|---|---|---|---|
| 5a30bc25 | 331 | 372 | 404 | 408 | 416 | 422 | 421 | 429 | 6.2% |
| with slabs | 350 | 389 | 402 | 407 | 403 | 405 | 409 | 410 | 2.0% |

That is half the size of the sale that grew by 21%, and here the old build is within 10% too. A young node has about 20 MiB more than before. The drill `soak` has not been played with slabs.

The standard sale on 13 nodes ran for 11 s on a quiet machine, three times each in turn, at 789ff8ac and with slabs, [handles](old-states.md) and [bug 3301](bugs/bug-3301-freeing-a-pin-held-up-a-block.md)'s fix.

| | Nodes' cores | Holds' p99, ms | A node's peak, MiB |
|---|---|---|---|
| before | 5.0, 5.1, 5.0 | 204, 202, 209 | 608, 600, 578 |
| after | 4.4, 4.7, 4.8 | 205, 199, 205 | 580, 575, 569 |

**The drills `slow-execution` and `slow-subnet` have [another cause](slow-subnet.md#the-rest-was-the-allocators-huge-pages).** They compare seconds 80 to 100 with 120 to 140, in a cache that is far from full. In one node of the standard sale, the state itself grew from 450 to 471 MiB between those, with its outcomes and nonces.
A checkpoint added 40 to 50 MiB for a few seconds. We did not play the drills.

## Two laps are enough

The slabs' test allowed three laps, and then four, each fitted to one seed. **There was no such bound.** A leaf went to the lowest room, so a lap could move the last slab into a vacant one and leave the holes above that, once for each vacant slab.
Now a hole below the lap's end comes first. The comment of `begin_lap` shows that two laps then leave no surplus. The test has 20 seeds, and a case with 20 vacant slabs. Both fail with the old choice.

## Room for a block

`overload` saw a cache of 525 MiB against a budget of 512, and the sale below 1,033 against 1,024. A sweep runs before a block and stopped at the budget, and the commit then added the block's nodes.
Sweeping again before the gauge is read would only have hidden that peak. So sweeps now stop a sixteenth short of the budget, or 32 MiB if that is less. The cache loses that much: 1.6% of 2 GiB.
`overload` has not been played since. It is no hard limit. A block that adds more, unsaved nodes and reserved rows still pass it, as rule `state.memory` says.

## The `unsafe` code

The crate's unit tests and its `state` tests ran under AddressSanitizer (nightly Rust of 2026-05-19, `-Zsanitizer=address`), and it reported nothing. It cannot see inside a slab, so for that run each vacant block was poisoned.
As a control, eras were made to free without waiting for their readers, and it reported a use of a poisoned leaf. A reading of each `unsafe` block found no fault. Miri and ThreadSanitizer have not run, so nothing but that reading has checked the orderings of atomics.

One weakness remains: `Pin::wait_for_disk` is a safe function, and only its comment keeps a reader from using a leaf that it has not listed as a hazard.

## A long aged sale

One node had 12.5 GB and 1 GiB, with `--scale 0.125 --users 1750000 --cell-kib 2440 --live --cold --aged --width 4`, for 1,225 s. It was killed and started at 605 and 1,205 s. It shared four cores with its driver and the two sales above, and other loads took all of the machine several times.
The build had slabs, bug 3101's fix and an early form of the quicker dry runs.

| For a call | Minutes 1 and 2 | 1 to 10 | 11 to 20 | Aim |
|---|---|---|---|---|
| records read | 1.54 | 1.88 | 2.24 | 1.5 |
| KB read | 4.8 | 6.2 | 7.7 | 8 |
| KB written | 3.5 | 4.3 | 5.0 | 5 |
| of that, by the cleaner | 0.6 | 1.1 | 1.7 | |
| CPU µs | 184 | 186 | 184 | |

- **It missed the first row.** Holds' p99 was within 500 ms in 769 of the 1,225 seconds, and at most 348, 433 and 374 ms in three quiet spans of 100 s or more. It was 40 s at worst. Most bad spans began with another load on all cores, but not that of seconds 510 to 600.
- Every event was answered, and no answer was wrong. The first restart served after 3.1 s. The second came in a backlog on a full machine and took 9.3 s, which the checker reports as three violations of P7.
- The cache was full again 10 to 14 s after each start. The node's files were 24.8 GB at the end.
- **Memory was 1,825 MiB in minutes 9 and 10, and 2,092 in 19 and 20,** which is 15% more. The later span followed a backlog, but the quiet minutes before that had about 1,980. The cache kept to its budget.

## The same for 45 minutes

Version 17 (5b45ca46), which has none of this page's later changes, played that sale once for 2,700 s, with restarts at 605 and 1,805 s. It had four cores, which it shared with its driver, on a busy machine with one disk.

| Minutes | 1-5 | 6-10 | 11-15 | 16-20 | 21-25 | 26-30 | 31-35 | 36-40 | 41-45 | Aim |
|---|---|---|---|---|---|---|---|---|---|---|
| resident MiB | 1,659 | 1,731 | 1,860 | 1,955 | 1,930 | 2,027 | 1,941 | 2,009 | 2,007 | |
| records read for a call | 1.71 | 2.10 | 2.25 | 2.30 | 2.36 | 2.33 | 2.39 | 2.41 | 2.40 | 1.5 |
| KB read | 5.9 | 7.0 | 8.6 | 7.9 | 8.1 | 8.4 | 9.2 | 7.6 | 9.0 | 8 |
| KB written | 4.2 | 4.8 | 5.3 | 5.2 | 5.3 | 5.4 | 5.5 | 5.0 | 5.5 | 5 |
| CPU µs | 189 | 200 | 205 | 203 | 204 | 194 | 205 | 209 | 219 | |

**The line Age is missed.** From minute 10 to minute 30 memory rose by 14% (1,741 to 1,985 MiB). Bytes written rose by 44% between those two minutes, and by 12% between the five that end with them, since the cleaner works in bursts. Nothing collapsed, and the node's files stayed near 23 GB.

**This run has no p99 and no verdict from the checker.** A drill that we started beside it nearly filled the disk, and our guard then stopped the driver during its final reads. No event was still waiting by then.
The driver's mean wait, of reads and calls together, was usually 60 ms, and at most 95 in 504 of its 540 spans of 5 s. The others were these.

| Seconds | Worst mean wait | Cause, from samples of the node's threads and of the device |
|---|---|---|
| 605 to 613 | 663 ms | The restart. The node served 1.9 s after the kill |
| 1,500 to 1,640 | 6.5 s | Another load took all cores at a higher priority. The state's thread ran 12 to 15% of the time, and waited for a core 37 to 40%. It usually runs 30% |
| 1,805 to 1,814 | 1.3 s | The restart. The node served after 2.9 s |
| 2,372 to 2,384 | 2.4 s | Something else wrote 550 MB/s to the disk, and a read took 116 ms in place of 1 |
| 2,425 to 2,434 | 145 ms | Not examined |

Neither restart fell in a backlog, so the earlier breach of P7 is neither repeated nor mended.

**Memory rises with a restart, and not with age.** It was level at 1,740 MiB before the first, rose to 1,950 within five minutes, and then fell slowly until the backlog. The earlier run's 15% had a restart at the same place.
We sampled the heap of sales of a quarter of the size. After a restart the live twigs turn from those that the cleaner loaded to those that checkpoints wrote. Their sum stays near 150 MB, while the pages of their sizes grow from 202 to 222 MB. That is probably the same rise, but it explains under half of it, and those sales did not end above their memory before the restart.

| Quarter size, once each, short of CPU | Resident MB before the restart | 110 s after it | Pages of twigs' sizes then |
|---|---|---|---|
| version 17 | 767 | 718 | 222 |
| [purging in steps of 64 KiB](slow-subnet.md#the-rest-was-the-allocators-huge-pages) | 726 | 681 | 227 |
| that, restarted after one minute in place of ten | 658 | 692 | 221 |
| the same, and a thread takes back at most 32 pages of a size | 620 | 678 | 218 |

The last row tested a wrong guess: that the cleaner takes back the pages in which it frees a twig, and never fills them. That setting is not in. **The smaller step has not been played at full size.**

## What stands in the way

- **Twigs are still the allocator's.** After the second restart, slabs had 290 MiB and the allocator's heap 1,650, slots included. In the run of 10 GB, 429 MiB of twigs lay in 541 of pages, and a twig of 1,408 bytes takes 1,536.
  The cleaner's thread allocates them at a start, and the checkpoint's replace them. Put them in slabs next: 150 MB of twigs lay in about 220 of pages. Then play the 45 minutes again. Until then, 25 GB and 2 GiB would by extrapolation take nearly all of 4 GiB.
- The allocator's pages for blocks of 4 to 64 KiB hold 44 to 100 MiB in every node, for 1 to 20 that are live.
- **Records for a call rise as the nonces outgrow the cache.** The index and the unsaved paths leave it little, and about half of what nodes take is slots. One slot for a path within a twig would give much of that to rows.
- Bytes written rise with the nonces too, so the line Age's bound on them is missed.

## ThreadSanitizer

We built the state's tests with it, but without an instrumented standard library, whose sources we could not get. It then cannot see a contended `Mutex`, and gave thousands of reports. The commonest were of data that a lock guards, such as the test disk's files.
We did not read them all, so that run shows nothing. Miri was not to be had either.
