# What version 19 gains

**A record** of version 19's runs, and not a decision.

## The question for separate machines

One machine cannot play the whole launch on target, or two million connections. Version 19 delays some shares, sends a pool's bursts to one replica, and admits calls by the quorum's speed.
Do those cost the launch anything on a real network, calm and with `chaos`? And does a buyer's first event still make the launch with separate buyers miss?
We take the 26 hosts, 32 gateway hosts and 32 drivers of [the last such launch](gateway-workers.md#the-whole-launch), and run version 18 on the same VMs.

## On one machine

98e1ef2c (version 17) and 7603e28f ran in turn, three times each, on a 32-core EPYC VM without IFMA that ran nothing else. Both had the quick profile and their own driver and cells. Version 18 [cost the same as 17](version-18.md).
All 24 sales passed the checker, with nothing unanswered. The host withheld 31 s of CPU from version 17's third run, and 2 to 5 s from the others. A call's CPU is the report's, in µs of one node. Waits are the worst window's p99, in ms.

| `onsale` | | Version 17 | Version 19 | Must hold |
|---|---|---|---|---|
| `--scale 0.5 --cell-kib 5 --seconds 20 --seed 19021` | a call's CPU | 61.4, 60.2, 60.3 | **57.0, 56.7, 56.4** | a fifth less: **missed** |
| | hold | 622, 497, 494 | 293, 321, 315 | 500 |
| | its median | 277, 269, 285 | 173, 167, 170 | |
| | buy | 1,336; 1,095; 1,121 | 725, 754, 766 | |
| `--scale 1 --cell-kib 5 --seconds 10 --seed 19022` | calls answered a second | 27,290; 31,581; 25,701 | 43,476; 45,194; 41,339 | 40,000 |
| | a call's CPU | 67.8, 55.7, 67.9 | 40.6, 39.4, 42.9 | |
| | hold | 10,036; 8,590; 10,356 | 5,677; 5,690; 6,260 | |
| `--subnets 4 --scale 0.25 --seconds 12 --seed 19023` | a call's CPU | 80.9, 79.1, 87.1 | 60.6, 56.8, 67.4 | |
| | hold | 496, 183, 186 | 174, 178, 183 | no worse |
| | buy | 844, 437, 456 | 427, 423, 439 | |
| that with `--faults chaos --seconds 35 --seed 19024` | a call's CPU | 88.9, 85.6, 92.7 | 68.1, 64.5, 67.9 | |
| | hold | 305, 299, 318 | 273, 274, 298 | no worse |
| | buy | 637, 624, 666 | 612, 576, 653 | |

**A call takes a quarter less CPU in the quarter, and two fifths less in the whole launch, but only 6% less in the half.** These are the medians by thread, in µs a call, from the third second to the last but one:

| | Floor | Quarter: 17; 19 | Half: 17; 19 | Whole: 17; 19 |
|---|---|---|---|---|
| the replica's thread | 3 | 36.4; 24.8 | 20.6; **23.6** | 13.4; 9.8 |
| the log | 0.7 | 4.6; 4.5 | 2.2; **3.5** | 1.2; 1.2 |
| the state's thread | 7 | 20.9; 17.5 | 20.6; 18.4 | 21.2; 15.8 |
| verifiers | 2.5 | 8.8; 6.4 | 9.6; 5.4 | 17.7; 7.1 |
| the API's thread | 1.5 | 8.6; 5.0 | 5.6; 4.0 | 8.9; 5.0 |
| % of the machine idle | | 46; 59 | 18; 23 | 8; 13 |

The floors are for rounds of 150 ms. In an overloaded sale the window and the answers do not coincide, so the last column is rough.

## What stands in the way

1. **In the half, [the pace](stretching.md) spends what was saved.** It shortens the rounds until threads queue for a processor again. The log's cost for a round did not change (see the quarter, whose pace is at its floor), and it rose by 53%.
   So there are about half as many rounds again, and a typical hold is 100 ms quicker. At the old number of rounds a call would take about 46 µs, by arithmetic, which is 23% less. We did not lengthen the pace to show that figure, since buyers would wait for it.
2. **A round** is now [a flat profile](fewer-wake-ups.md) of about 33 writes. Only fewer broadcasts can halve it.
3. **The state's thread** is still over twice its floor. [The trie](trie-writes.md) is half of it, and [no row could be removed](fewer-steps.md) without a migration.
4. **The whole launch** needs about 32 µs, and its driver takes over four cores. An eighth of the machine is idle while the hot subnet is behind, and we have not found why.
5. **A slow fifth machine** [no longer holds accepted calls](slow-machine.md), but the excess still waits. At c8062712 on a quiet machine, `drill slow-machine --scenario cold --nodes 4 --shrinkage 64 --rate 4500 --seconds 15` passed in its one run.
   A call took at most 1.98 s from its first block, and a single try 2.55 s, while 2,407 of 4,500 calls a second were answered. Holds took 7.3 s, and one of two catch-ups was late, at 10.9 s. It has missed on overloaded machines, and has not run quietly with 13 nodes.

On that machine `cargo xtask peers` then gave 53,816 calls a second against etcd's 8,723, in one run. That is 6.17 times, where version 17 had 4.8 on another VM. The search finds each rate only to within a tenth.

## On separate machines

af0653df and 045bc168 (version 18) ran the launch for 60 s on one set of VMs of eight cores, once each, with the seeds 19101 to 19104. The one VM that we looked at had IFMA.

| | Look | Hold | Buy | Give | Nodes' cores | µs a call | Record |
|---|---|---|---|---|---|---|---|
| version 18 | 59 | 316 | 721 | 1,070 | 57.6 | 74 | passed |
| version 19 | 56 | 304 | 728 | 1,009 | 44.2 | 57 | passed |
| with `chaos` | 87 | 379 | 869 | 1,287 | 49.6 | 64 | passed; none of 218 catch-ups was late |
| separate buyers | **367** | **714** | **1,042** | 1,356 | 50.5 | 65 | passed |
| with `chaos` and slow gateways | **1,448** | **5,291** | **5,555** | **5,249** | 54.7 | | **not checked** |

So the changes cost the pooled launch nothing that one run shows, and its nodes take 23% less CPU. [Its table](where-the-time-goes.md#version-19) has the steps.

**Separate buyers still miss.** Calm, 1.93 million dialled 1.33 times each, and gateways took 6.8 yardsticks an event. The last run lost two of 32 drivers, which were still winding up when we ended them after 290 s. One of them could not be reached from some other machines.
The first driver wrote the others' waits and named one missing part, as it now should. **But every driver's holds took 4.9 to 5.8 s, where da25e73c had 2.5 on other VMs.** We do not know whether that is the machines or the code.
Version 18's calm run with buyers, which came next, lost the same driver and gave no report. So there is no run of the two in turn, and no gain is shown for buyers.

A sixteenth of that run was later played on one quiet machine, in turn with 98e1ef2c: one subnet of 13, 115,000 buyers, eight gateways, `chaos` and slow gateways, for 40 s. Every record passed.

| Seed | 20101 | 20102 | 20103 |
|---|---|---|---|
| Holds at 98e1ef2c | 714 | 718 | 812 |
| Holds at 3edafb86 | 628 | 623 | **1,763** |

So the code is not twice as slow in general. The third run's host withheld 122 s of CPU during the seven minutes of that run and the drill after it, and we did not record when. Its looks were three times slower too, and its buyers dialled a seventh more, which is [the sign of machines that lack CPU](first-event.md#dials-by-cause).
That does not prove it, and version 17's third run lost more. The cause of the 5.3 s stays unknown.

988 nodes were not run, and neither was their rehearsal of 28 subnets.
