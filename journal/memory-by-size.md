# Memory by size: why a node grew with its age (bugs 3300 and 1926)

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
| Have mimalloc purge in steps of 64 KiB | It splits huge pages all through the heap, and mends only the third cause. Not built |
| Copy each leaf that the sweep passes ([bug 1925](bug-1925-half-empty-pages.md)'s fix) | The copies fill the holes of the same sparse pages, since the allocator prefers none. Removed |
| A log of leaves, with a copying collector | It has no sizes at all. But at 85% full, evenly rewritten leaves are copied 3.5 times, which by calculation is a fifth of the executing thread at 150,000 calls a second. Not built |
| Count the process's memory against the budget | Evicting frees no page, and the cache would depend on the allocator. Not built |
| An array for each size of leaf, whose lowest vacant block is taken first | Built in 307d8a6d, and **worse than before:** 502 MiB against 446 in the sixth minute of a sale with a budget of 128. Each of some 25 arrays ends in a huge page of its own |
| **One array of slabs of 32 KiB for all sizes, and one of slots. The lowest vacant block is taken first** | Chosen. An empty slab serves any size, and a steady load moves nothing. When the mix changes, what is in use gathers at the start, and the rest goes back in whole huge pages |

- Vacant blocks are bits, and a writer takes 32 blocks or 512 slots at a time. So freeing a leaf touches none of its bytes, and the pool of spare buckets is gone.
- Leaves that stay in use are moved by a *lap* of the table, which is due once a 32nd of the cache could be freed. A pointer from each block to its slot would spare the lap, but cost a cache miss in every write.
- A pin makes the need rise and fall every 5 s. So within the budget, memory is kept until it has lain vacant for 512 to 1,024 heights.
- Leaves over 8 KiB, and twigs, stay with the allocator.

A wrong turn: the first test counted resident pages with `mincore`, and showed almost no gain. A slot that has been given back and is only read is the system's page of zeros, which `mincore` counts.
