# What a round costs, wake-up by wake-up

**Partly replaced:** the removal of previews is undone in [previews](previews.md).

**The problem.** At 74b76720, `onsale --subnets 4 --scale 0.25` gave holds of 212 ms and buys of 460 on a quiet machine, where 200 and 450 are needed. About half of the replicas'
CPU did not depend on the number of calls. The profile is flat: no function of the replica's thread has over 4% of it.

So we traced that thread, with one line for each wake-up: what had come, the CPU time, and what left. Unless a table says otherwise, figures are from
16 cores of a busy 32-core EPYC VM, one run each, with 5 KiB in a cell.

## Where the cores went

At 74b76720, with 16 rounds a second:

| Thread | Cores | ms for a node and round | Context switches a round |
|---|---|---|---|
| replica | 4.11 | 4.9 | 34 |
| state | 2.55 | 3.0 | 5 |
| verifiers | 1.63 | 1.9 | 4 |
| clients | 1.30 | 1.5 | 22 |
| log | 0.50 | 0.6 | 11 |
| checkpoints | 0.18 | 0.2 | 1 |
| streams' proofs | 0.03 | 0.04 | 1 |

The replica's thread spent 15% in the kernel's sockets, 10% on sleeping and waking, 7% in the loop, 6% on TLS, 9% each on Ed25519 and BLS, 7% in the allocator,
4% on first touches of memory, and 5% on admission and the index of outcomes. The rest is the replica's logic, run from cold caches.

| Woken by | Times a round | µs a round |
|---|---|---|
| a quorum of votes or shares, or the last of them | 3.9 | 1,410 |
| a worker's result | 6.2 | 1,080 |
| a timer, or clients' calls | 3.6 | 620 |
| the emulator, to write what is due | 3.5 | 570, nearly all for the 29 writes themselves |
| a block, a maker's batches, a stream's request | 2.1 | 370 |
| messages that need no poll | 8.7 | 570 |
| a tick in which nothing came | 3.5 | 80 |

The trace also showed that a batch was sealed 35 ms before its block, and its calls checked 39 ms before, where a trip takes 15.

## What we changed

| Change | Gain by itself |
|---|---|
| A batch's lead is one trip to the next maker and a deviation, and the maker always has a grace (A2, M5) | the median lead is 21 ms. In the simulator a hold's median falls from 9.3 trips to 9.2, since its links have no deviation |
| A batch that is nearly due is sealed during a vote's sync, and attestations go with the vote to finalize | in the simulator, a busy round has 36 writes for a node, like an empty one, and had 43. On real nodes it has 42, and had 45 to 50 |
| A few calls or slices are checked on the replica's thread (`verify.brief`) | the verifiers wake once a round, and woke 4 times. Their work moves, so the sum falls by under 0.1 ms |
| A batch causes no poll at the coming maker, and calls are taken every 20 ms, not 15 | 13.6 polls a round, for 15.6 |
| The endorsed height goes to the state worker with its next task | it wakes 3 times a round, and woke 5 times |

Attestations had [failed to wait](fewer-trips.md) for the vote before. They only needed 20 ms more in their timeout.

**We have not shown the aim of 2.5 ms a round.** [The result](#the-result) has what all changes save together.

## Previews

[Previews](fewer-trips.md) cost 17 messages for each stream and round, on top of 6. In the simulator they take a buy's median from 23.3 trips to 20.9, and its p99 from 28.1 to 24.8.
In these runs on real nodes we found no gain. Each cell has a buy's median and p99 in ms, and the replicas' cores.

| | With | Without |
|---|---|---|
| `--subnets 4 --scale 0.25` on a separate, quiet 32-core EPYC VM [with slow signatures](bugs/bug-340-all-nodes-check-every-call.md), for 10 s | 455, 602; 18.3 | 457, 557; 17.3 |
| another seed | 455, 564; 18.7 | 473, 579; 18.2 |
| at a fixed pace of 45 ms | 453, 571; 20.2 | 457, 562; 19.8 |
| `--subnets 2 --scale 0.11` on the busy machine | 219, 499; 4.7 | 220, 502; 5.0, and 232, 521; 5.2 |

We removed them, and that form is last in ba13a974. [A cheaper one](previews.md) came later. **The quiet pair of runs below came later, and suggests that they do pay where CPU is plentiful:** a buy's p99 was 405 ms with them and 438 without, though holds had become quicker.
We guess that elsewhere blocks are executed too late and too unevenly for the short window in which a preview helps.

## The result

The sale ran for 11 s on 24 cores, with synced disks and 5 KiB in a cell, in turn with 74b76720. The host withheld no CPU. The new build also has this version's changes to calls and checkpoints.
Waits are the worst window's p99, in ms.

| Sale | Other work | 74b76720: hold, buy; cores | New: hold, buy; cores |
|---|---|---|---|
| `--subnets 4 --scale 0.25 --seed 341` | much | 206, 474; 6.9 | 201, 476; 5.9 |
| `--subnets 4 --scale 0.25 --seed 342` | little | 191, 405; 7.7 | 182, 438; 6.5 |
| `--subnets 6 --scale 0.45 --seed 343` | much | 270, 589; 10.4 | 225, 521; 9.2 |
| `--scale 1 --seed 344`, for 15 s | some | not run | 543, 1,109; 15.2 |

In the last, each of the first 13 seconds had holds within 312 ms, and the last two had 477 and 643. The disk was writing 454 MB a second, so we suspect that.

In the quiet pair, the replica's thread, the verifiers and the log took 4.6 ms for a node and round before, and 3.9 after, their work for calls included. The same VM had needed nearly twice the CPU for 74b76720 earlier that day, so only pairs compare.

## What did not pay

- **A pace of 45 ms** took 2 cores more in that table, and shortened no wait, since a block took 69 ms to become final.
- **Sealing only with the vote to finalize,** with a grace of 8 ms. It made 7% fewer rounds, and a hold's p99 was 249 ms beside 236 and 225.
- **Other ways to sync the log.** 60 processes synced 1.5 and 60 KB in turn, 12 in each way. A sync took 186 and 230 µs of CPU when appending, 165 and 174 into
  allocated blocks, 139 and 126 with direct writes too, and 99 and 100 directly over old data. The best would save 0.2 ms a round, and needs aligned frames and recycled segments.
- **Sending votes to a collector** was only reasoned. It saves each node 33 writes and reads and about 8 wake-ups, or 1.2 ms of a round's 6. So a full machine could make its rounds of 150 ms 30 ms shorter, and would pay three more trips, or 45 ms.
- **Finality on all n votes to notarize** would save a trip, a sync and a broadcast. It has the fork of [bug 28](bugs/bug-28-later-liar.md): later liars can complete those votes for a block that forgetful nodes have helped to displace.
