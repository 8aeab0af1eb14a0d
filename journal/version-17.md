# What version 17 costs

**A record** of version 17's runs, and not a decision.

**The question.** Is the sale faster or slower than with version 16: when calm, with faults, and with more load than one machine can serve in time?

**Method.** 37eb8d4c (version 16) and 08157058 (version 17) ran in turn, three times each, on a 32-core EPYC VM that ran nothing else, with the quick profile and no warm-up. Each run was these three sales, with that commit's own driver:

    onsale --subnets 4 --scale 0.25 --seed 82120 --seconds 15
    onsale --subnets 4 --scale 0.25 --seed 82120 --seconds 35 --faults chaos
    onsale --scale 0.7 --cell-kib 10 --seed 82120 --seconds 12

The VM lacks AVX-512 IFMA. Its host withheld little CPU. In runs of 114 to 119 s, the processors waited 8.6, 1.1 and 8.0 s in all with version 16, and 1.0, 2.9 and 8.3 s with version 17. That is under a tenth of a core on average; we don't know in which sale the waits fell.

Waits are the p99 of the worst 10 s, in ms, in the order of the runs. All eighteen sales passed the checker, with nothing unanswered and no crash.

| | | Version 16 | Version 17 |
|---|---|---|---|
| calm | hold | 226, 230, 208 | 211, 210, 218 |
| | buy | 494, 504, 465 | 464, 464, 478 |
| | nodes' cores | 15.5, 13.5, 14.2 | 14.1, 14.0, 15.6 |
| | largest node, MiB | 422, 385, 387 | 405, 403, 404 |
| chaos | hold | 306, 305, 327 | 303, 293, 287 |
| | buy | 645, 647, 668 | 621, 599, 618 |
| | nodes' cores | 17.0, 15.7, 16.2 | 15.7, 15.9, 15.8 |
| | largest node, MiB | 509, 506, 507 | 554, 540, 541 |
| scale 0.7 | look | 207, 281, 889 | 109, 857, 1,032 |
| | hold | 2,481; 2,666; 3,902 | 2,689; 4,199; 3,574 |
| | slowest hold | 3,362; 4,085; 6,427 | 5,279; 9,583; 7,434 |
| | buy | 7,487; 6,712; 9,595 | 4,411; 5,747; 4,949 |
| | give | 9,998; 9,038; 12,140 | 5,837; 6,662; 5,712 |
| | calls answered a second | 34,755; 34,929; 32,888 | 35,748; 34,581; 36,291 |
| | nodes' cores | 23.0, 23.0, 22.9 | 23.3, 23.2, 23.2 |
| | largest node, MiB | 340, 320, 321 | 389, 352, 345 |

**Calm, we claim no change.** The ranges overlap. Neither version meets the aim of 200 ms for a hold and 450 for a buy.

**With chaos, version 17 is a little faster.** The median of the runs falls by 4% for holds and for buys, and the ranges don't overlap. Only the buys' gain (29 ms) is larger than version 16's own spread (23 ms). Buys meet their aim of 650 ms in all three runs, and holds meet theirs of 300 in two. The largest node takes 7% more memory.

**At scale 0.7, both versions miss by far.** Buys take a third less time, in ranges that don't overlap. Holds look worse: the median of the runs rises from 2,666 to 3,574 ms. That lies inside version 16's range, so three runs don't settle it, but the slowest hold is slower in each pair of runs. The looks' median is worse too, and the largest node takes 10% more memory.

**What this doesn't show.** It compares two whole commits with one seed, so it doesn't say which change causes which difference. [Version 16's own page](version-16.md) used another seed on another VM, so its figures can't be set beside these.

## Drills on a quiet machine

Each ran once at 614d414b, with the quick profile, on 32 cores with IFMA. A build at low priority and some single tests ran beside the first.

- `slow-execution` did 98.4% and 98.7% of the useful work. So the 36% and 43% that it had given at a load average of 780 most likely came from the machine. Memory grew by 10.03% and 9.0%, which misses once.
- `slow-subnet`'s `one-of-four` met every wait. Memory grew from 472 to 532 MB, which misses by about as much as version 14 did. Its cause is still unknown.
- `storms` passed all eight scenarios.

## A cold node, into its cleaning

    onsale --subnets 1 --nodes 1 --scale 0.125 --users 1750000 --cell-kib 305 --live --cold --width 4 --memory-mib 128 --seconds 125 --seed 82130

37eb8d4c and 0dd94a6c ran in turn on a quiet 32-core machine without IFMA, with the quick profile. Every event was answered, and every record passed.

| | Version 16 | Version 17 |
|---|---|---|
| holds' p99 in the worst window, ms | 4,828; 3,871; 4,460 | **295, 463, 412** |
| the worst second of the first 90 | 257, 253, 188 | 335, 345, 369 |
| the node's cores | 2.8, 2.8, 2.8 | 1.7, 1.9, 1.9 |
| MB read a second | 174, 175, 175 | 61, 59, 60 |
| MB written a second | 24, 23, 24 | 30, 29, 29 |
| peak memory, MiB | 694, 681, 693 | 573, 629, 592 |

The collapse at 90 s is gone, and holds stay under 500. But **before it the old layout was quicker,** and the new one writes a quarter more. The store was not aged beforehand, and we did not record when its cleaner began. So this does not show the line State.

## The last comparisons

da25e73c ran in turn with each older version on a quiet 32-core machine without IFMA, with a new seed for each pair. Every finished sale answered all events, and its record passed. Each cell has the worst window's hold and buy.

| `--subnets 4 --scale 0.25` | 7d094140, version 15 | da25e73c |
|---|---|---|
| calm, 12 s | 357, 804†; 254, 558; 214, 467 | 432, 920†; 181, 433; 179, 439 |
| its median hold | 194; 189; 174 | 163; 136; 137 |
| its nodes' cores | 15.5; 16.0; 13.8 | 15.9; 14.2; 14.9 |
| `chaos`, 35 s | 671, 1,430†; 313, 664; 338, 707 | 376, 840†; 279, 610; 335, 767 |
| its nodes' cores | 16.8; 15.0; 15.0 | 18.1; 16.4; 16.5 |

The host withheld about a tenth of the CPU from the runs with a †. **A typical hold is a fifth quicker, and no CPU was saved:** under chaos the nodes take 8 to 10% more. In two seeds the longest buy under chaos took 1.8 to 1.9 s, against 1.0 to 1.1.
Three earlier seeds had all met 300 and 650 under chaos, and only one of these does.

| `--subnets 2 --scale 0.1` | 3b8ebff, the first version | da25e73c |
|---|---|---|
| calm, 10 s | 308, 756; 297, 533; 299, 533 | 177, 435; 171, 419; 171, 420 |
| its nodes' cores | 12.8; 11.5; 11.2 | 6.0; 6.0; 6.0 |
| a node's peak MiB | 174; 174; 175 | 311; 309; 324 |
| `chaos`, 35 s | cut off by our own timeout; 552, 1,029; 498, 979 | 350, 675; 218, 553; 236, 520 |

- **The line Cost** had holds of 22,450 in a sale of 20 s, and 8,773 in an earlier one of 10 s. The machine answers half of the calls, so the wait grows with the sale.
- **`overload`** passed, but found a best rate of 17,838 where another machine had found 23,133, so it offered less.
- **`storms`** passed on a quiet host. 5b45ca46 had missed 18 of its limits on one whose vCPUs waited 725 s for 870 that they ran, and `crowd`'s draw had missed there by 1%, with four players.
- **`thin-links --scenario 300`** missed on eight cores of a busy machine. Its delay line ran 18 ms late there. Alone on all 32 it ran 4 ms late, and passed with holds of 464 and links at 80 to 83%.
- **The gauntlet** passed all 28 trials, on 16 cores of that machine.
- **`world`** missed Europe's calm row with holds of 647, where version 13 had 498 on separate machines. With four sites down they took 661, so distance alone may not explain it. Its host withheld 4% of the CPU over the four sales. We have no cause.
- **`cold-state --nodes 1`** had mean waits of 57 to 120 ms in all but two spans of 5 s. Other drills used the same disk, which is the likely cause of those two, but not of the 10.1 KB that a call read.
- **10,000 seeds from 170500000:** 9,996 passed. One was [the simulator's fault](simulator.md#seed-170500617), two [had only wrong clocks](simulator.md#seed-170505136), and one is [bug 3661](bugs/bug-3661-a-wrong-state-in-a-bare-quorum.md). The longest pause after a healing was 4.2 s in the rest.
