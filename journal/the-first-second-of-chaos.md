# The first second of chaos

**Current.**

**The problem.** A quarter of the launch with `chaos` had holds of 285, 331 and 296 ms, and buys of 686, 661 and 614, where 300 and 650 are needed. We had put that down to failed turns and split rounds, which only consensus could shorten.

## What the slow calls waited for

One sale (seed 91022, a fixed pace of 50 ms, disks in memory, on a shared machine) had 317 and 641. We logged the replicas of each slow call, and joined that to its blocks.
Of its 952 holds over 280 ms in the faults, nine in ten were due in the one second in which all the faults begin. A window's 1% is 689 holds.

| Holds | Their wait, ms | Cause |
|---|---|---|
| 211 | 379 | A mute maker's calls were hedged after 161 ms, all to a maker whose block had just left. Together they were about 100 KB, so its batch waited another round for acknowledgements |
| 488 | 321 to 379 | An empty block, and then a failed turn. The next block was final after 67 to 70 ms, but **ran only after 92 to 97** |
| 6 | 281 | A split round |

**So split rounds were a wrong guess.** The delay before execution came in about one block in four of that second. A checker had died or was mute, and was not yet excused. Its peers then waited 20 ms and a whole timeout from their vote, though all other attestations had come with the votes to finalize.

## Options

| | Verdict |
|---|---|
| **Once a block is final, wait for a missing checker only for the time of its calls** | Chosen. It needs one checker's attestation, and keeps the slack, so a short machine checks no more than before |
| End that wait at the first attestation | Reasoned about. Over long distances the nearest checker would set off everyone's checks |
| **Spread hedges over the replicas, unless a maker's turn has just begun** | Chosen. Each part is then small enough for the next block |
| Hedge a turn 15 ms after its height is signed | Reasoned about. It gains 13 ms, and would doubt the slower makers of separate machines |
| Send a sample of reads to every replica that may invite | Useless: a mute node serves reads |
| The same with calls | By arithmetic it takes one call in 32 to find half of the mute makers before their turns, and those calls would be the calm p99 |
| A shorter rank delay, or a quicker pace | Not tried. The first bounds what liars can do, and the second costs a tenth more CPU |

## The result

736ea7e3 has a switch for each change. It ran in turn on a quiet 32-core EPYC, for 35 s on the new seeds 92021 to 92023, with the timeline logged. Every event was answered. Each cell is the worst window's p99 of a hold and a buy, in ms.

| | 92021 | 92022 | 92023 |
|---|---|---|---|
| as version 17 | **303, 666** | **886, 1,393** | 286, 637 |
| with both changes, and [bug 3580](bugs/bug-3580-the-window-took-waits-for-a-queue.md)'s fixes | 260, 614 | 291, 612 | 281, 606 |
| that, without [`spare_cpu.rs`](needless-stretch.md) | 251, 597 | **427, 797** | **302, 652** |

**The line is met on all three seeds, with little to spare.** The last row differs from the second by under a millisecond of pace, so its misses probably show how much one run differs from the next. The 886 came from two seconds with holds of 1,003 and 816, whose cause we do not know.
Neither change was run by itself. By the trace, the first takes about 16 ms off such a block, and the second a round off such a turn's calls.

## What is left

A mute maker's calls still take about 330 ms: nothing shows that it has dropped them until its height is signed. A failed turn costs 100 ms.
