# Where the launch's time goes

**A record** of where the launch's time goes, and not a decision.

## The question

What does a hold wait for at the launch's full size, how far is that from the hardware's limit, and what gives way first under faults and under four times the load?
One 32-core machine cannot say: the launch fills it, so every step there shows only the queue for a processor. We take the 26 hosts and 8 drivers of [the earlier launches](the-launch.md).

## Method

This is the code of version 16 (37eb8d4c) with the logging for [`cargo xtask timeline`](../gatehouse/onsale/README.md#where-the-time-went), built with the quick profile. It is the launch's full size: 104 nodes on 26 eight-core VMs, and 8 more VMs as drivers.
Each column is one run, and every record passed the checker. The VMs' clocks were set to one another's before each run. Their network adds 2.3 ms to a round trip at the median, so a trip is 16 ms.
Their hosts withheld 8 to 17% of the CPU on average, and up to 36% from single VMs.

**The limit** is what a hold would take if processors were free and no message were late. That is seven trips of 16 ms, three syncs of 0.5, and half of the shortest round (two trips): **130 ms**.
A buy that crosses subnets has 15 trips, nine syncs and three such waits for a block: **293 ms**. With faults each block needs a third vote, which makes 146 and 341.

## The table

In ms. Each cell has the typical call, and then the slowest 1%.

| A hold's step | Kind | Limit | Calm | Chaos | Four times the load |
|---|---|---|---|---|---|
| the client gathers calls | waiting | 0 | 4; 6 | 4; 12 | 6; 195 |
| to a replica, into a batch, to the maker, until its block | sending 32, then waiting | 48 | **99; 196** | 107; 259 | 152; 7,393 |
| the block and its batches arrive | sending | 16 | 24; 40 | 24; 36 | 36; 42 |
| the vote is synced | disk | 0.5 | 3; 4 | 3; 5 | 6; 16 |
| votes to notarize | sending | 16 | 21; 24 | 25; 79 | 26; 88 |
| votes to finalize, and to confirm | sending and disk | 17 | **41; 54** | 45; 82 | 45; 61 |
| the checkers' word, and earlier blocks | waiting | 0 | 2; 5 | 2; 2 | 33; 100 |
| execution | computing | 0 | 11; 21 | 13; 36 | 48; 100 |
| the header is synced, and its shares travel | disk and sending | 17 | 28; 34 | 34; 99 | 52; 418 |
| the proof, the reply and its check | sending and computing | 16 | 23; 53 | 24; 40 | 33; 3,884 |
| **a hold** | | **130** | **254; 437** | 281; 650 | 438; 12,299 |
| **a crossing buy** | | **293** | **613; 945** | 691; 1,333 | 1,157; 21,170 |
| of that, until its slices are in the far blocks | sending 32, then waiting | 64 | 150; 339 | 178; 405 | 333; **17,995** |
| worst window's p99: hold, buy | | | 430, 972 | 671; 1,376 | 14,213; 31,525 |
| calls answered a second | | | 59,685 | 59,610 | 198,247 of 240,000 |

The same three sales had run ten minutes earlier on other VMs, with p99s of 307 and 673, 436 and 895, and 2,676 and 20,296 (220,606 answered). Their tables were lost, because we gave the machines back before seeing that a copy had failed.
So **the machines of the day move the p99 by 40%**, and this table is of the worse set.

When a subnet's nodes were through, in ms from the block's making: half of them, 90%, and the last.

| Stage | Calm, median block | Calm, p99 block | Chaos, median block | Four times, median block |
|---|---|---|---|---|
| has the block and its batches | 22, 29, 38 | 53, 65, 88 | 23, 30, 36 | 31, 42, 50 |
| has voted | 25, 37, 50 | 56, 81, 121 | 26, 37, 45 | 37, 52, 63 |
| notarized | 46, 53, 61 | 78, 90, 127 | 50, 55, 63 | 62, 69, 77 |
| final | 86, 93, 101 | 126, 140, 179 | 94, 104, 116 | 106, 112, 119 |
| executed | 97, 113, 132 | 145, 198, 298 | 106, 137, 259 | 168, 233, 329 |
| certified | 125, 134, 152 | 179, 212, 316 | 138, 147, 167 | 214, 248, 343 |
| a round | 59 | 115 | 62 | 85 |

| Of the time | Calm | Chaos | Four times |
|---|---|---|---|
| hosts computed, the VMs' own network included | 39% | 40% | 66% |
| were idle but for the disk | 0.9% | 0.8% | 0.5% |
| were denied their processors | 17% | 16% | 8% |
| were idle, waiting for messages and timers | 43% | 43% | 26% |
| a node's threads ran, in cores | 0.56 | 0.60 | 1.09 |
| of that, in the kernel: sockets, wake-ups and new pages | 0.13 | 0.15 | 0.19 |
| they were queued for a processor, in cores | 0.30 | 0.38 | 1.78 |

In the calm sale the replica's thread took 0.19 cores, the state's 0.15, clients 0.08, verifiers 0.07, checkpoints 0.03 and the log 0.02. In a profile of the first set no function had over 3% of a node,
but for the zeroing of new pages, which was 60% of the checkpoint thread.

## Why the last were last

- **Slower machines.** Three of the 26 hosts had the last node of most of their blocks (52, 50 and 30%, where chance gives 8). They lost 33 to 36% of their CPU, and took 32 to 41 µs for a message where the mean was 17. Their work was the same.
- **More work.** The subnet with a double share had 56% of the slowest holds, 63% under chaos, and 95% at four times the load.
- **Faults.** Under chaos two seconds had 42% of the slowest holds. They waited longer for each quorum, which then needs all nine sound nodes.
- **Waiting for others.** One slow node of 13 is enough to deny a block its [unanimity](unanimity.md). So the third vote was the rule even without faults.

## What follows

A typical hold takes twice the limit, and the slowest 1% take 3.4 times. Of the typical hold's 254 ms, about 130 are trips, 11 execution, 8 syncs, and **the rest is waiting**. So coordination comes before CPU.

1. The way into a block is 51 ms over its limit, and 148 in the tail. A batch that is a little late for one maker waits a whole round for the next.
2. The third vote costs 20 ms, and a buy 60.
3. Each trip takes 5 to 8 ms more than the wire, on machines that are under half busy. Threads queue for a processor for half as long as they run.
4. **Four times the load is past the hot subnet's limit, and the overload falls on the wrong calls.** Buys that had already taken their money waited 18 s for their slices, while new calls got in within seconds.
   One of the eight drivers also left 181,000 reads unanswered, for a cause that we have not found.

## Version 17

The question was whether the new store, the window of admission and the carriers of streams change any of this. The same three sales ran with the same seeds at 08157058, on a third set of such VMs, once each. Every event was answered, and every record passed.
The hosts withheld 15, 20 and 14% of the CPU, and over half from the worst VM.

| A hold's step: typical; slowest 1% | Limit | Calm | Chaos | Four times the load |
|---|---|---|---|---|
| the client gathers calls | 0 | 3; 5 | 5; 5 | 6; 7 |
| until its block is made | 48 | **95; 178** | 116; 361 | 191; 15,371 |
| the block and its batches arrive | 16 | 23; 34 | 28; 43 | 42; 52 |
| the vote is synced | 0.5 | 3; 3 | 4; 9 | 9; 16 |
| votes to notarize | 16 | 20; 21 | 32; 91 | 32; 96 |
| votes to finalize, and to confirm | 17 | **39; 50** | 55; 121 | 55; 75 |
| the checkers' word, and earlier blocks | 0 | 1; 3 | 4; 10 | 38; 16 |
| execution | 0 | 10; 16 | 16; 45 | 63; 112 |
| the header is synced, and its shares travel | 17 | 27; 29 | 45; 113 | 72; 474 |
| the proof, the reply and its check | 16 | 20; 49 | 21; 26 | 38; 75 |
| **a hold** | **130** | **243; 389** | 324; 824 | 545; 16,292 |
| **a crossing buy** | **293** | **583; 811** | 833; 1,789 | 1,933; 21,960 |
| of that, until its slices are in the far blocks | 64 | 142; 258 | 227; 624 | 717; **16,208** |
| worst window's p99: hold, buy | | 372, 804 | 881; 1,898 | 24,363; 37,289 |
| calls answered a second | | 59,718 | 59,601 | 187,414 |
| a median block is executed by half, 90% and all | | 94, 106, 125 | 114, 183, 287 | 200, 286, 353 |
| and certified | | 121, 128, 145 | 150, 170, 207 | 261, 305, 372 |
| hosts computed; waited for the disk; were idle | | 39; 0.9; 45% | 38; 0.9; 41% | 62; 0.5; 24% |
| a node's threads ran; in the kernel; were queued, in cores | | 0.54; 0.12; 0.28 | 0.57; 0.14; 0.40 | 1.02; 0.18; 1.96 |

**The shape has not changed.** Calm waits are within the spread of version 16's two sets, and the checkpoint thread takes half of what it did. The last machines were again those that were denied most CPU: the worst had the last node of 72% of its blocks.

**Chaos and four times the load were worse than in either set of version 16.** We cannot tell the code from the machines here. With four nodes faulty, every quorum needs the VM that has lost half of its CPU, and [on one quiet machine](version-17.md) chaos was no worse.
But a typical buy at four times the load took 1,933 ms against 1,157, and its slices twice as long. Rounds there are long enough to bring in [the carriers](carriers.md), which were also slower on a full machine. That needs both versions in turn on the same VMs.

**In turn on one set of VMs, version 17 is no worse.** These are 37eb8d4c and 5a30bc25, with the seeds 91301 and 91302. Only the second logged its timeline. Every record passed.

| | Version 16 | Version 17 |
|---|---|---|
| Chaos, 45 s: the worst window's hold and buy, in two runs | 851, 1,836; 750, 1,838 | 561, 1,186; 670, 1,308 |
| Four times the load, 20 s, once: calls answered a second | 202,117 | 201,244 |
| its median buy, and its worst window's hold and buy | 1,390; 5,984, 20,306 | 1,260; 7,889, 19,050 |

So the machines had made the difference, and our suspicion of the carriers was wrong for this case.

## With five trips

The question was whether [hints](hints.md) save their two trips on separate machines too. 970b5084 has them and 5a30bc25 does not. Both ran the full launch for 60 s, in turn on one set of such VMs, once each, with the seeds 91311 and 91312.
Some of those VMs had no AVX-512, so the set is slower than the earlier ones. Every event was answered, and every record passed. With five trips **the limit is 98 ms** for a hold, and 261 for a crossing buy.

| A hold's step: typical; slowest 1% | Kind | Limit | Calm, without | Calm | Chaos |
|---|---|---|---|---|---|
| the client gathers calls | waiting | 0 | 4; 5 | 4; 4 | 4; 5 |
| until its block is made | sending 16, then waiting | 32 | 105; 215 | **83; 195** | 93; 232 |
| the block and its batches arrive | sending | 16 | 27; 49 | 27; 51 | 26; 32 |
| the vote is synced | disk | 0.5 | 6; 8 | 6; 7 | 5; 7 |
| votes to notarize | sending | 16 | 22; 25 | 22; 24 | 24; 58 |
| votes to finalize, and to confirm | sending and disk | 17 | 46; 70 | **44; 65** | 46; 78 |
| the checkers' word, and earlier blocks | waiting | 0 | 1; 2 | 1; 3 | 1; 4 |
| execution | computing | 0 | 14; 27 | 14; 33 | 16; 27 |
| the header is synced, and its shares travel | disk and sending | 17 | 32; 37 | 32; 35 | 35; 79 |
| the proof, the reply and its check | sending and computing | 0 | 20; 34 | -1; 13 | 1; 4 |
| **a hold** | | **98** | 277; 471 | **231; 429** | 252; 525 |
| **a crossing buy** | | **261** | 696; 1,039 | **637; 981** | 680; 1,166 |
| of that, until its slices are in the far blocks | sending 32, then waiting | 64 | 170; 382 | 166; 343 | 179; 375 |
| worst window's p99: hold, buy | | | 465; 1,044 | 419, 977 | 541; 1,205 |
| a median block is executed by half, 90% and all | | | 112, 130, 153 | 110, 125, 141 | 113, 144, 1,243 |
| and certified | | | 143, 154, 174 | 141, 149, 163 | 146, 154, 179 |

Without hints, chaos gave 777 and 1,733. Of its 206 catch-ups, one was late without them, and two with them. The last step can be negative because a pool has its certificate before the median node does.

In the calm sale the hosts computed for 44% of the time, were idle but for the disk for 3.5%, and were denied their processors for 12%. For the other 40% they waited for messages and timers.
A node's threads ran for 0.60 cores, 0.13 of that in the kernel, and were queued for 0.34. The four hosts that were most often last had lost 23 to 29% of their CPU. The subnet with a double share had 63% of the slowest holds.

**Hints take 46 ms off a typical hold, and as much off the worst window.** The limit fell by 32, so a hold still takes 2.4 times the limit.

## After the window's allowances

The question was whether [the last changes to admission](one-show.md#the-window-against-no-window) and to [the first second of chaos](the-first-second-of-chaos.md) cost the full launch anything, and how it now bears bots.
da25e73c ran for 60 s on another set of such VMs, once each, with the seeds 91401 to 91403. Every event was answered, every record passed, and none of 205 catch-ups was late. No older build ran on this set, so it shows no change's gain.

| A hold's step: typical; slowest 1% | Kind | Limit | Calm | Chaos |
|---|---|---|---|---|
| the client gathers calls | waiting | 0 | 3; 4 | 3; 11 |
| until its block is made | sending 16, then waiting | 32 | **70; 171** | 81; 226 |
| the block and its batches arrive | sending | 16 | 23; 43 | 23; 32 |
| the vote is synced | disk | 0.5 | 4; 5 | 4; 4 |
| votes to notarize | sending | 16 | 20; 22 | 22; 52 |
| votes to finalize, and to confirm | sending and disk | 17 | **41; 69** | 44; 64 |
| the checkers' word, and earlier blocks | waiting | 0 | 0; 2 | 0; 1 |
| execution | computing | 0 | 8; 20 | 9; 16 |
| the header is synced, and its shares travel | disk and sending | 17 | 28; 34 | 32; 73 |
| the proof, the reply and its check | sending and computing | 0 | -1; 13 | 4; 48 |
| **a hold** | | **98** | **197; 383** | 223; 526 |
| **a crossing buy** | | **261** | **547; 908** | 596; 1,092 |
| of that, until its slices are in the far blocks | sending 32, then waiting | 64 | 145; 360 | 155; 359 |
| worst window's p99: hold, buy | | | 384, 918 | 538; 1,128 |
| a median block is executed by half, 90% and all | | | 95, 108, 124 | 99, 123, 542 |
| and certified | | | 122, 129, 143 | 129, 136, 150 |
| hosts computed; waited for the disk; were denied; waited for messages | | | 36; 2.7; 16; 45% | 38; 2.5; 13; 46% |

With `--bots`, holds took 484 and buys 1,203, and the nodes 72 cores where the calm sale took 49.

**A typical hold takes twice the limit, and the slowest 1% take 3.9 times.** The last machine was a slower one: it lost 56% of its CPU, and had the last node of 63% of its blocks. The subnet with a double share had 57% of the slowest holds.

## Version 19

These are [version 19's runs on separate machines](version-19.md#on-separate-machines), on one set of VMs. That page also has the CPU by thread on one machine, which is what chose the work.

| A hold's step: typical; slowest 1% | Kind | Limit | Version 18 | Version 19 | With chaos |
|---|---|---|---|---|---|
| the client gathers calls | waiting | 0 | 3; 3 | 3; 3 | 3; 4 |
| until its block is made | sending 16, then waiting | 32 | 69; 154 | **63; 147** | 69; 175 |
| the block and its batches arrive | sending | 16 | 25; 32 | 24; 36 | 24; 28 |
| the vote is synced | disk | 0.5 | 4; 4 | 4; 5 | 4; 4 |
| votes to notarize | sending | 16 | 20; 20 | 19; 20 | 21; 38 |
| votes to finalize, and to confirm | sending and disk | 17 | 37; 47 | **33; 42** | 40; 53 |
| the checkers' word, and earlier blocks | waiting | 0 | 0; 1 | 0; 1 | 0; 3 |
| execution | computing | 0 | 10; 18 | 7; 15 | 8; 14 |
| the header is synced, its shares travel, and the reply is checked | disk and sending | 17 | 26; 49 | 25; 42 | 27; 62 |
| **a hold** | | **98** | 193; 329 | **178; 310** | 196; 381 |
| **a crossing buy** | | **261** | 533; 726 | **490; 712** | 537; 857 |
| hosts computed; waited for the disk; were denied; waited for messages, in % | | | 42; 3; 9; 46 | 34; 3; 8; 55 | 37; 3; 8; 52 |
| a node's threads ran; in the kernel; were queued, in cores | | | 0.53; 0.11; 0.22 | 0.41; 0.09; 0.10 | 0.47; 0.10; 0.14 |

In version 19's calm sale, a median block was executed by half of its nodes after 86 ms, by 90% after 90, and by all after 94. It was certified after 123, 125 and 127.
The last machine was a slower one: it lost 24% of its CPU, took 25 µs for a message where the mean was 11, and had the last node of 55% of its blocks. The subnet with a double share had 72% of the slowest holds, and the first two seconds 21%.

## What stands in the way

1. **The way into a block** is 38 ms over its limit, and 139 in the tail. A round takes 57 ms where two trips are 32, and a call that misses its block waits a whole one.
2. **The third vote,** whenever one machine of 13 is slow. [Bug 28](bugs/bug-28-later-liar.md) argues that one quorum cannot be enough.
3. **Each trip takes 4 to 8 ms more than the wire,** and each sync 4, on hosts that four nodes share.
4. **A buy's slices** take 145 ms against 64.
5. **One subnet's limit.** With a machine for each node it answers [116,000 to 135,000 calls a second](one-show.md).
6. **A new buyer's first event,** which [makes the launch with separate buyers miss](gateway-workers.md#the-whole-launch).
