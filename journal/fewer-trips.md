# Fewer trips and fewer writes

**Partly replaced:** the first form of previews is now [previews](previews.md), and calls now go [straight to the maker](hints.md).

**The problem.** A hold took 8 one-way trips and a buy 20, and over half of a round's CPU went on messages. Three changes were built, and b0105770 has a switch for each.

- **U,** [finality on the votes of all n](unanimity.md).
- **V,** sending with a vote (`send.with-vote`). A busy round had 66 writes for each node. U makes that 55, and V 43.
- **P,** previews (`streams.preview`): a stream's signatures go straight to the far maker. They were [removed](a-rounds-cost.md#previews), and [came back cheaper](previews.md).

## What failed, or was left

**Attestations cannot wait for the vote** (ea6cc9c5). A maker's timeout for them starts a trip before its voters' does. So it checked every batch itself, and blamed the checkers. A hold's signature checks went from 0.48 to 1.10, which the counts showed at once.

**Previews only add to credit.** The first design sent every slice without its endorsement, and the endorsement after it. But a node need not get an endorsement for every height, and each later answer would have hung on the one that had none. A preview is a second copy of one block's slices, and nothing depends on it.
The price is messages: a busy stream takes 23 a round, where its test allowed 6.5. So previews stop while the pace is stretched, and past 8 busy streams.

**Calls sent to the coming maker were not built,** so a hold takes 7 trips and a buy 15, not 6 and 14. Clients would need the ranks, and one author would need the whole of a block, which rules A5 and V3 exist to prevent. It also [lost under faults](batches.md) before.
A maker could at least seal its own calls as it makes its block. That would help one call in 13, and so no p99.

**A pace of 40 ms lost** on a full machine: see the last row of the second table.

## In the simulator

Two subnets of 13, four seeds of 4 s each, 77 calls a second (`counts::waits` at b0105770). Each cell has a hold's mean and p99 in ms, and then a buy's.

| | Calm | Four nodes of each subnet down | Four with syncs 10 ms slower |
|---|---|---|---|
| none | 159, 191; 421, 452 | 165, 196; 431, 497 | 168, 206; 443, 514 |
| U | 147, 176; 360, 424 | 165, 196; 431, 497 | 161, 200; 428, 481 |
| U, V | 145, 175; 390, 431 | 164, 198; 448, 506 | 162, 202; 424, 489 |
| U, V, P | 145, 173; 355, 384 | 164, 196; 408, 459 | 162, 202; 408, 474 |

V seems to cost a buy up to 30 ms. It delays nothing on a buy's way, and we guess that it moves the two subnets' rounds against each other: a buy's way there and back takes a whole number of rounds. We did not prove that, and the real runs below do not show it.
For the same reason `large_slices_stop_coming_when_a_makers_turn_is_over`, whose limit is 3.3 copies, gave 3.19 before, 3.39 with U alone and 3.06 with all three.

## On real nodes

`onsale --subnets 4 --scale 0.25` on a separate 32-core EPYC with a yardstick of 36 µs, for 14 s, or 38 s with `--faults chaos`. Each figure is one run, with three seeds in the same order in every row. The p99 is that of the worst 10 s. All passed the checker.

| | Hold: median | p99 | Buy: median | p99 | Replicas' cores |
|---|---|---|---|---|---|
| none | 276, 250, 243 | 472, 347, 501 | 600, 561, 539 | 903, 708, 952 | 23.0, 23.4, 22.5 |
| U | 243, 227, 228 | 384, 359, 468 | 520, 493, 494 | 759, 718, 881 | 22.9, 22.8, 22.6 |
| U, V | 232, 225, 224 | 372, 357, 326 | 501, 488, 485 | 708, 706, 677 | 22.4, 22.6, 22.5 |
| U, V, P | 252, 222, 217 | 392, 323, 313 | 540, 487, 473 | 777, 644, 644 | 22.7, 22.6, 22.3 |
| those, at a pace of 40 ms | 262, 246, 243 | 501, 362, 353 | 556, 531, 524 | 931, 726, 704 | 23.5, 23.8, 23.8 |
| chaos: none | 287, 257, 257 | 846, 549, 821 | 623, 561, 569 | 1,552, 1,006, 1,259 | 23.4, 23.2, 23.2 |
| chaos: U, V, P | 254, 242, 256 | 793, 592, 676 | 536, 508, 540 | 1,332, 1,079, 1,135 | 23.1, 22.9, 23.3 |

U gains 15 to 33 ms on a hold's median and 45 to 80 on a buy's. V gains 2 to 11 and 5 to 19. The p99s are too noisy to divide between them. The cores hardly move, and we take it that this machine was full, so that saved CPU went into
more rounds and previews were mostly off. Neither was recorded. **The aims of 200 and 450 ms, and 300 and 650 under faults, are missed by far on it.**
