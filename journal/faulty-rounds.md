# What the slowest calls wait for when nodes fail

**Current.**

## The problem

One call in a hundred of a 10 s window is 100 ms of all calls. So a p99 is decided by one or two bad rounds, or by the calls that went to a
replica just as it failed. With `--faults crash` a hold's p99 was 356 to 441 ms, against an aim of 300.

We lined up each block's stages, from the nodes' debug logs, with the copies that the client sent of each slow call. Unless a line says otherwise, figures are
worst-window p99s of a hold in ms, from runs of about 30 s on 8-core EPYC VMs at a fixed pace of 50 ms. "One" is `--subnets 1 --scale 0.04`, on 2.5 to 3.4 cores, and "two" is
`--subnets 2 --scale 0.02`, on 4.2 to 4.9. At `--rtt 150` they take 1.6 and 2.3. The VMs had spells in which waits were 30 to 300 ms longer even before the faults began, and those runs are marked as noisy.

## What they waited for

| Cause | Seen as | Change |
|---|---|---|
| A restarted node votes to finalize long before it has executed what it missed. So it was waited for as a maker, but had no room, and made nothing | gaps of 150 to 320 ms between blocks, and one of 1.3 s at `--rtt 150` | It asks in its heartbeats to be passed over (M2) |
| Nodes that had just died were each waited for, in up to two rounds | gaps of two or three rank delays | Silence is noticed half a round sooner. Once the first maker's turn is over, all who have not entered the round are silent |
| A silent maker was not waited for, but its block still ranked first | under `choke`, rounds that were not finalized | It ranks last |
| An equivocator kept its turns until five makers had accused it | up to three split rounds by one liar | It is passed over at once |
| A call was hedged at the first recheck after its evidence was old enough | hedges after 290 to 325 ms | The timer is set for that moment: 250 to 270 ms |
| Calls that probe a doubted replica were 0.4% of all, and each waited for a hedge | a steady 420 ms | One call in 1,024, and none for a replica that fails reads too |

| | Before | After |
|---|---|---|
| one, `crash` | 456 at `--scale 0.0625` | 228, 219, 218 |
| one, `slow` | 286 at `--scale 0.0625` | 217, 337, 234 |
| one, `lie` | 490 (noisy) | 254, 398, 274 |
| two, `lie` | 395 | 584, 358, 366 (all noisy) |
| one, `--rtt 150` and `crash` | 1,973 at `--scale 0.0625` | 794, 1,083, 811 |
| two, `--rtt 150` and `crash` | 1,242; buys 2,327 | 855, 872, 999; buys 1,903 to 2,124 |
| one, `choke` throughout | 688 | 471 |
| two, `chaos`, for 50 to 60 s | 410 | 320, 359, 369; and 725, 353, 454 (noisy) |
| two, `crash`, for 60 s | | 382 |
| one, `adaptive`, for 60 s, on 3.1 to 4.1 cores | | 505, 682, 584, 532 |

In the run of 337, the first two makers were slowed after they had shown that they were in the round, so both were waited for.

With `--subnets 4 --scale 0.25` and default settings on a 32-core EPYC, one run each, with the debug logs on:

| Faults | Seconds | Look, hold, buy | Cores: replicas and driver |
|---|---|---|---|
| `crash` | 60 | 61, **418, 922** | 12.9 + 1.5 |
| `slow` | 40 | 48, 252, 587 | 15.0 + 1.6 |
| `lie` | 30 | 47, 285, 634 | 15.1 + 1.6 |
| `chaos` | 60 | 90, 331, 642 | 17.3 + 1.7 |

## What is left

`crash` misses its aim when the nodes have been down long enough to need a snapshot. No maker is waited for any more. But 16 nodes start at once on the machine that
runs the others, and fetch and replay for 3 s. In the busiest subnet a block then took 90 to 195 ms to be finalized in place of 55, and rounds came every 100 ms.
We take that for contention between the nodes, and have not profiled it. In one run each of "two", restarting the nodes at niceness 19 gave 314, and keeping the disks in memory gave 303, against 382.

## Options that we did not take

- **A node that is catching up does not vote.** It would be silent with no new message. But a bare quorum needs its votes.
- **Tell lag from header shares.** That needs no new field either. But liars who withhold shares would be skipped while they still make blocks.
- **Take a closed link for silence.** It helps only when a process dies, and not when it is paused, slowed or cut off.
- **A shorter slack before a hedge.** A batch that misses its block already comes within 20 ms of being hedged.

None of these was built.

## What went wrong

- We had guessed that a restarted node makes empty blocks. It makes none: without room, its round opens at the idle pace.
- The first version said only whether a node lags now. In one of three runs at `--rtt 150`, a round was split and the next maker missed its turn just as the
  nodes caught up, for a p99 of 1,259. A node now names a height 16 rounds ahead, so all hear of the end before it comes.
- Passing a maker over in the middle of its round brought rivals to a block that had votes already. The test of a wiped maker showed it.
- At first no block counted against silence. Without votes to finalize, each round's maker was then silent in the next.
- Earlier hedges took the model's test of sparse traffic from 943 ms to 1,161 and 1,228, past its limit. Once the budget for wide hedges was spent, single copies
  went to replicas that had failed too, and were not yet doubted. A single copy now goes to the replica that answered last, which gives 903.

## What it costs

- A replica that has swallowed calls and is mended takes four times as long to get its share back.
- A node makes no block for 16 rounds after it starts or has lagged, unless more than f are in that state.
- A liar can still hold a call until it is hedged, so each replica that begins to swallow costs some calls about 430 ms.
