# A slow subnet

**Partly replaced:** a lane's window of 48 slices is now [streams on credit](stream-credit.md).

**The problem.** Messages for a subnet that has slowed must not pile up without end, nor hold up those for others, and none that was
accepted may be lost. The runs are in [docs/drills.md](../testing/drills/README.md).

## The design

Each pair of subnets has a stream of its own, so nothing for a healthy subnet ever stands behind a message for a slow one. A lane sends at
most 48 slices past the acknowledgement (rule L1), so the slow subnet is not buried when it returns. And a tenant's unanswered calls are
counted towards each subnet: past the quota a new chain fails with `busy` once the subnet has been silent for 5 s, while later steps always go through. The options, and why
no later step may wait for room, are in [quotas](quotas.md).

## The drill

At the drill's load the default quota of 48,000 calls would take minutes to fill, so it is lowered to 2,000. A stream counts as full when
its source has answered `busy`, and all three did. Until then no run on real processes had ever said it.

## What `busy` cannot tell

In both runs so far the machine gave the nodes too little CPU before any fault began, so containment is unmeasured. Streams between *healthy* subnets
then filled too, and the checker rightly reported refusals that no fault excused (P18), 200,000 in the first run. A quota cannot tell a subnet that is slow
from one that is overloaded, and the rules allow `busy` only for the first. So `busy` now needs the evidence of the subnet's stream, and without that
a call waits ([bug 39](bugs/bug-39-undeserved-busy.md)).

The first run shows something else: short of CPU, subnets slowed to under two heights a second, and nodes went in and out of service as their
certificates aged past five seconds (rule H5). Rule H4 never shrinks a block below 1 MiB of calls, which is thousands, whatever the lag.
We have not changed that.

## With enough CPU

Given the 32 cores to itself, and with a block's bytes now shrinking along with its gas, the drill passed: holds on the healthy subnets waited
393 ms and buys 867 while the fourth was cut off, and no refusal was undeserved. On eight cores it missed.

## Version 11

One run, on a busy machine, had holds of 7,770 ms on the healthy subnets. We ran 2aa230a9 again ahead of that machine's other work, at a load average of 177. Those holds took 919 ms (1,000), and every wait met its limit,
so we take the first run to have lacked CPU. One node's memory grew by 12.5% (10), from 420 to 473 MB, and we did not find out why.

## What grows

Run alone on a later build, the drill met its waits, and one node's memory grew by 13.6%, from 461 to 524 MB. We played its trace and quota on subnets of four nodes, and added up the heaps every ten seconds.

Nothing piled up for the slow subnet. The nodes of the busiest subnet grew most, and more slowly during the outage than before it. Their cache is far from full, so it grows with the sale's nonces and tickets, by about 0.5 MB a second.
Outcomes and their index also fill until 90 s, which is within the second quarter. That makes about 5%. The rest depended on where each quarter fell between a checkpoint and the allocator's next purge ([bug 1924](bugs/bug-1924-freed-memory-kept-for-a-minute.md)).

| One run each, on a busy machine | Growth of the busiest subnet's nodes | Of the other twelve |
|---|---|---|
| version 14 | 3.5 to 9.9% | -2.0 to 5.4% |
| with the fixes of bugs 1921 to 1924 | 0.4 to 4.7% | 0.1 to 3.6% |

Alone on 32 cores, 40aa92cf met the drill's waits, with holds of 270 ms and buys of 495, but a node's memory grew by 13.6%. The full drill has not run since the fixes of memory.

## Version 17

The drill has a second scenario, with three slow subnets among 32. **Neither has passed on version 17.** The first was not played in full, for want of a quiet machine.
The second was played once, on a shared machine whose load average rose to 939, and **missed** 15 limits. Its 128 nodes got 4.4 cores. The busiest subnet made about one block a second, and went out of service before any fault,
so holds elsewhere took 8.5 s, and 8,380 calls were refused as `busy` with no fault to excuse it. Nothing went unanswered, all 29 other subnets filled their quotas, and memory grew by 6.1% (10).

So the causes above are still only our best guesses: too few cores for the waits, and bugs 1921 to 1924 for the memory.
In the simulator, with three of 32 subnets throttled and then cut off, the longest hold that did not need them took 250 ms, and the longest buy or gift 810. The test in `slow_subnets.rs` has seven subnets.

### With priority on a shared machine

Each scenario then ran once, ahead of that machine's other work, and each **missed**. Neither broke a promise or left an event unanswered.

| | Holds and buys that need no slow subnet (1,000; 2,000) | Memory of the node that grew most (10%) |
|---|---|---|
| `three-of-32` | 346; 684 | **14.2%**, from 181 to 206 MB. It met its other limits |
| `one-of-four` | **2,630; 3,257** | **16.2%**, from 466 to 542 MB |

`one-of-four`'s waits are those of one stall of 2.5 s, at second 132. All four subnets stopped together, even the one that was cut off, so it was the machine's: its disk also served a soak of 12 GB. That stall lies in the quarter whose memory is judged.

The drill now shows that node's cache and batches. They were 198 and 4 MB, and became 208 and 4. **So the state explains only 10 of the 76 MB.**
We guessed at the allocator's huge pages, and played one subnet of four at 3,600 calls a second without faults, with and without them. They cost a steady 60 MB, and cause no growth. Either way the rest of a node's memory rose by 55 MB until second 90, as outcomes' lifetime filled, and then stayed within 20 MB.
So a calm sale explains about 5% between the drill's quarters, and the worst of 52 nodes some more. **The rest is unexplained.** The next step is the drill's own trace with and without its faults, on a quiet machine.

## The rest was the allocator's huge pages

We played `one-of-four` with an allocator that samples live blocks with their stacks, and counts only the resident pages of large ones. It **missed** with 12.8%. These are MB, for the node that grew most.

| | Second quarter | Last quarter | Growth |
|---|---|---|---|
| resident | 494 | 554 | 61 |
| the state's slabs and slots | 123 | 137 | 14 |
| the index of outcomes, which is full after about 100 s | 15 | 18 | 3 |
| all other live blocks | 136 | 140 | 4 |
| the program | 58 | 58 | 0 |
| **resident, but in no live block** | 162 | 201 | **40** |

Nothing piled up for the slow subnet, and the three other subnets' nodes grew by 0.1 to 6.8%. On all 13 nodes of the busiest one, the last row rose by about 10 MB every 20 s, in a step after each checkpoint.
A checkpoint's buffers take 40 to 50 MB for a few seconds. We infer that small pages are then placed among them, and mimalloc gave memory back only in whole huge pages, so each kept up to 2 MiB.

**It now gives memory back in steps of 64 KiB.** The trie's slabs and slots are arrays of their own, and keep their huge pages. We had put this option aside twice without building it. Each of these ran once, ahead of a shared machine's other work, with the sampling on and the step set from the environment.

| | Growth of the worst node (10%) | The busiest subnet's 13 nodes | Its worst node, MB | Nodes' cores |
|---|---|---|---|---|
| steps of 2 MiB | **12.8%** | 3.9 to 12.3% | 494 to 557 | 11.0, of 32 |
| steps of 64 KiB | 8.0% | 1.4 to 7.7% | 460 to 496 | 11.4, of 28 |

- About 4.6% is the sale's own growth, in a cache that is far from full. Up to 3% depends on how many checkpoints fall in each quarter. So the margin is thin, but the drill's measure is fair, and is unchanged.
- **Its cost in CPU has no figure from a quiet machine.** Three pairs of sales ran side by side, short of CPU. They took 0.98, 0.91 and 0.98 yardsticks with the old step, and 1.08, 0.86 and 0.97 with the new.
- The kernel may join split pages again in the background. It is too slow to do that for 52 nodes, so a node with a machine to itself may gain less.
- On one starved node, the last row at second 90 was about 160 MB by default, 130 with the new step, and 100 without huge pages. Purging blocks of 1 MiB at once, or all after 0.4 s, left it at 155.
- The opening state's rows of 8 KB take blocks of 10 KiB, so 85 MB lie in 125. That does not grow.

`slow-execution` has the same measure, and probably had the same cause. `three-of-32` was not played for this change. `slow-execution` was, but only on four nodes at the lowest priority, where its driver ran up to 5.9 s late.
Its memory grew by 0.5% and 5.3%. That shows little, since it **missed** 17 other limits, and one stall of 9 s before the overload broke P7. We take that for want of CPU, but did not keep the record.
