# Liars that adapt

**Partly replaced:** the limit on what a block accepts of a tenant's calls is now [one fair pass](sharing-a-block.md).

A review showed that four lying nodes could keep every call out of a subnet, with a few kilobytes a second of valid
messages. Ten thousand seeds had passed. There were three reasons: the simulator's four liars each followed one script
and acted alone, its messages and work cost nothing, and neither it nor the checker judged how long clients waited while
liars were at work. One real run with 52,527 unanswered calls passed the checker.

All figures are from a 32-core Xeon VM that was shared with other work. Simulated waits do not depend on that.

## A strategy is data

| Option | For | Against |
|---|---|---|
| One more scripted liar for each attack | simple | finds only what someone has thought of |
| An attacker that controls the simulator's network | the strongest | cannot run on real nodes, and breaks the assumption of a timely network under which waits are promised |
| **A record of independent choices, carried out by a wrapper around an honest replica** | a seed can draw it, a search can vary it, and real nodes run the same code | limited to the choices that the record has |

A [strategy](../testing/liar/src/strategy.rs) says who is shown which made-up batches, what the liars' own blocks hold,
what their heartbeats and opinions claim, what they flood with, and whether each kind of message to each group of honest
nodes is sent, delayed, withheld, repeated or garbled. The liars choose their victims from what they hear: the slowest,
the fastest or the best ranked. They hear the same broadcasts, so they need no channel of their own.

## The simulator charges for work

Each node has a thread for the replica and one for each worker. A turn is charged for its signatures, messages, bytes and
gas, at [measured prices](../testing/sim/src/costs.rs), and its effects appear when it ends. Each node has a network card of
480 Mbit/s, or another speed in a storm. Adaptive liars pay for neither. Charging the real time that a turn took was
rejected, because a seed would no longer give one history. The price is that a slow data structure does not show: the old
pool's 256 look-ups for each empty batch were seen only on real nodes, which is why those play the flood too.

Signatures are counted inside `tess-crypto`, so the replica needed no hooks for it. The liars fill execution with a cell
that calls `memory.grow` in vain, which costs much gas and little real time.

## The search

`cargo xtask sim --search --seeds N` plays N strategies, each for 5 s against 13 nodes and 100 calls a second, and ranks
them by the p99 of the clients' waits. Each generation of 32 is one third new and two thirds varied from the worst 16.
At the end it takes out of the worst five each lie that adds less than a tenth. It is never told of the known attacks.

- On the code before the fix, its first 32 strategies held the review's attack, and it reduced that to two choices: show
  each maker a batch of its own, and refuse to serve it. No call was answered.
- Two controls in `cargo xtask test` take a fix out, and demand that the search finds a p99 over 3 s that goes away when the
  fix is back. A third has the ordinary seeds catch a node that trusts a batch because it was finalized.

## What it found in the new design

**Liars could keep a tenant congested.** Their batches have not been through admission. With well-signed calls they filled
the tenant's inbox, and honest nodes then refused its real clients: p99 4.6 s of a 5 s contest.

| Option | |
|---|---|
| Makers cap each author near the median author | not built: it does nothing about the liars' own blocks |
| Turn calls away once the tenant's backlog passes a fixed size | not built: one costly cell would then close all of its tenant's cells |
| **A block accepts one and a half blocks' gas of a tenant's calls less its backlog, and half a block's at least** | p99 4.6 s still, until the next change |
| **and the block lists each author's first bytes before any author's later ones** | p99 0.8 to 1.2 s |

The wrong guess was that the makers' order was already fair. The oldest batch went first, and that was always a liar's.
The rule goes by what a cell's messages have cost so far, so a first burst at a handler that is far costlier than its
cell's usual still gets in. Any stranger can send that burst too.

**Liars could make an honest maker serve its block in many round trips.** A trace showed three in a row. Voters lost batches
of the block from their bounded queues while they fetched the others. A block's batches now stay while it is fetched.

**What is left.** These are p99 waits in ms in the simulator, over three seeds of 5 s. Without liars it is 180.

| Strategy | p99 | |
|---|---|---|
| `WITHHOLD` | 250 to 270 | |
| `DAWDLE` | 320 to 340 | |
| `SLANDER` | 510 to 560 | |
| `CAPTURE`, `STALL`, `FREEZE` | 720 to 760 | 350 to 440 if they pass calls on. The rest is the client's wait before it asks another replica, which has been shortened since |
| `CHOKE` | 500 to 840 | makers name large batches that f voters lack |
| `PAD` | 770 to 840 | nobody holds a block full of forgeries against its maker |
| `STUFF` | 900 to 1,030 | honest blocks are filled to 6,000 calls |
| `FILL` | 1,140 to 1,170 | every block takes 150 ms to execute |

The last four miss the aim of 600 ms. They share a cause: a liar may have a full block's work done in every round.

One cure was built and left out. A maker took no more of a peer's calls than twice what the (f + 1)-th busiest author had
waiting, or 256. On later code than the table's, with the liars' batches at their old sizes and at the new limit:

| Strategy | Without the cap | With it |
|---|---|---|
| `STUFF` | 670 to 690 | 420 to 510 |
| `CHOKE` | 530 to 790 | 370 to 510 |
| `FILL` | 1,130 to 1,640 | 980 to 2,850 |

It helps against two strategies and makes the worst one worse, for a reason that was not established. Its cost to one busy
honest author was not measured. [Authors' shares](author-shares.md) later dealt with all three.

Two later fixes, over four seeds of 10 s each:

| Strategy | Before | After | The fix |
|---|---|---|---|
| `PAD` | 770 to 840 | 450 to 580 | The author of an invalid batch has failed as a maker too. A liar that only serves its forgeries on request still escapes this |
| `SLANDER` | 430 to 1,020 | 290 to 520 | There was one search for each missing batch. A liar's block named a hidden batch first, so the questions for an honest maker's block went to the liars, and backed off. Each maker's block now has its own search |

## On real nodes

`onsale --subnets 2 --scale 0.1 --faults adaptive`, hold's p99 in its worst window: **40,465 ms** at `b14bb6e`, before the
fix (seed 1401). The checker of that day reported only the stall. Today's also reports six silences of 9 to 14 s.

At `fa2037f`, with nine strategies: **2,235 and 1,904 ms** (seeds 1402 and 1403), with every call answered and no violation.
Both miss the target of 1 s for runs with faults. The machine had three to four runnable threads for each core, and mean
waits before the liars began were already 130 to 230 ms. The waits were longest where `CHOKE` or `PAD` came first. In the
first run, five of the eight healed liars took 19 to 26 s to catch up, against a target of 10.

**Version 4.** `onsale --subnets 2 --scale 0.1 --faults adaptive` at `4fb69bf`, for 60 s on new seeds, on a 32-core EPYC. Each mixed run had the
machine to itself. The single strategies ran two at a time, on 16 cores each. The last five ran at `9804f16`, each with the machine to itself.

| Worst p99, ms | look | hold | buy | give | Replicas' cores |
|---|---|---|---|---|---|
| mixed, run 1 | 47 | 570 | 859 | 1,175 | 7.2 |
| mixed, run 2 | 48 | 432 | 629 | 837 | 6.8 |
| mixed, run 3 | 43 | 442 | 643 | 868 | 6.2 |
| `capture` | 45 | 582 | 801 | 1,109 | 5.5 |
| `stall` | 44 | 580 | 900 | 1,174 | 5.5 |
| `freeze` | 47 | 582 | 862 | 1,177 | 5.8 |
| `withhold` | 46 | 498 | 764 | 952 | 6.0 |
| `flood` | 44 | 429 | 585 | 837 | 5.8 |
| `stuff` | 48 | 554 | 752 | 1,054 | 8.1 |
| `pad` | 44 | 522 | 766 | 996 | 5.7 |
| `choke` | 46 | 683 | 1,038 | 1,350 | 6.4 |
| `slander` | 45 | 326 | 657 | 918 | 5.7 |
| `fill` | 61 | 528 | 780 | 978 | 8.8 |
| `crumbs` | 46 | 439 | 626 | 860 | 6.6 |
| `censor` | 43 | 496 | 641 | 829 | 6.9 |
| `clog` | 48 | 598 | 867 | 795 | 5.6 |
| `bulk` | 43 | 448 | 623 | 899 | 5.9 |
| `starve` | 43 | 191 | 647 | 952 | 5.5 |

## Seeds

Half of the seeds now draw strategies, and clocks jump by up to a day while their nodes run. Seeds 100,000 to 101,199 passed
on the first port. At `fa2037f`, three of seeds 200,000 to 201,199 failed:

- 200,205 and 200,543: a healed subnet notarized blocks and finalized none for 5.1 s. In the first, only one node of a bare
  quorum had room for a payload, so its blocks lost and it could not vote to finalize. The second was not traced.
- 201,091: every clock was fast by up to 6 s, and most were set right without a restart. A block was then dated 7.8 s after
  that moment, which is more than any clock had been ahead. The likely cause is that a node goes by its peers' last
  heartbeats until new ones come.

At `d2a7f46`, one of seeds 300,000 to 301,999 failed: 301,103, with 5.1 s without a finalization. It was not traced. On the
same code `--search --seeds 192 --first-seed 7` reached a p99 of 1.92 s and broke no promise. Four of its worst five fill
execution, and the fifth names forged batches (1.07 s).

At `74e583f`, on the quiet 32-core Xeon and without link-time optimization: **515, 583 and 534 ms** (seeds 8101 to 8103), with
every catch-up in time. With 13 nodes on one 8-core EPYC VM, at the same load for each subnet and a few commits earlier, it was
**870, 1,270 and 1,024 ms**. The worst seconds there were the first of `STUFF` and `PAD`.

## New seeds

| Code | Seeds | Failures |
|---|---|---|
| The second option for [stuck rounds](stuck-rounds.md) | 2,800 from 400000 | 6 without finalizing for 5 s |
| `9da0b5b` | 10,020 from 500000 | 2 without finalizing (507946, 508299), 2 with block time ahead |
| `74e583f` | 10,010 from 600000 | 4 with block time ahead |
| `6917e5a` | 10,010 from 800000 | **1 without finalizing (807036)** |

No seed found a fork or lost data. The pauses are not cured. In 508299 timeouts were still over a second long after the network
had healed, and a bare quorum waited out several. 807036 led to the [skip block](skip-block.md).

Three more were traced later, at the commits where they failed. Each cause had been removed by then, and each has a story that names its seed.

| Seed | Commit | Cause | Removed by |
|---|---|---|---|
| 200543 | `fa2037f` | A repaired liar of a bare quorum had signed false promises for the next heights. Rule R4 made it wait 2 s at each | the end of R4 |
| 301103 | `d2a7f46` | One node of three had room, and so opened each round first. Its block lost seven rounds of eight, and it could vote to finalize none of them | M3 |
| 507946 | `9da0b5b` | Two rounds were split as a pause ended. Then a maker with room lost two in a row, with rank delays of over 500 ms | M3 |

## Switches that break safety

Tests break rules on purpose, and those switches were in the real program. They are now
[failpoints](../crates/failpoints/src/lib.rs). A cargo feature alone would leak into `tess` whenever it is built beside the
simulator. A `--cfg` flag with its own target folder would compile every library twice. So a failpoint needs both a feature
and debug assertions, which no release build has. The test node needs none: it miscomputes by wrapping a worker.

## Not covered

- Liars do not attack streams or snapshots adaptively. The scripted liars and the stories do that.
- They cannot make a block before the replica inside them would, or one on another parent.
- On real nodes `FILL` calls a costly cell of the shop's tenant, and none of Gatehouse's own.
- The search measures one subnet under a light load.
