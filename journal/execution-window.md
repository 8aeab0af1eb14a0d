# A window on execution that follows the distance

**Current.**

**The problem.** With State, Links and World together, [rounds lasted 450 ms](together.md#what-is-left-and-why) where idle ones last 180. We blamed TCP. But `making.room` let block h carry a payload only once h - 2 had been executed,
so two rounds lasted as long as one block's finalization and execution together. In World a block is final only after two rounds, so every millisecond of execution lengthened them.

With execution slowed to keep its thread 60% busy, on version 16 and at a fifth of the calls, two runs each:

| Window | Round, ms | Makers wait for room | Holds' p99 |
|---|---|---|---|
| 2 | 360, 350 | 122, 105 | 2,038; 1,842 |
| 4 | 208, 206 | 23, 16 | 1,390; 1,554 |

## The options

| Option | |
|---|---|
| Always 4 | Where execution is the bottleneck, two more full blocks would queue in front of it, for 300 ms. Not built |
| Follow the measured time to finality | It grows with CPU that is short, and with liars' dates, so the window would open just when it should not. Not built |
| **Add the blocks that two round trips hold, at the length that a round has if execution sets it** | Chosen. A block counts for its time or its gas, whichever is more, so costly blocks close the window again |

At a round trip of 30 ms nothing changes. From about 40 ms the window is 3, and in World it is 4, or 3 for blocks of three times the usual gas. The rule for wide subnets stays beside it, since [One show](one-show.md) was not run again.

## What it gains by itself

In the simulator, seven nodes with round trips of 140 to 220 ms make 49 blocks in 10 s. If each takes 180 ms to execute, they made 41, and now make 49. At 120 ms they made 46 (`execution_that_keeps_up_does_not_lengthen_the_rounds_of_a_distant_subnet`).

On real nodes it was run only together with [datagrams](datagrams.md). [That table](nearest-replicas.md#the-result) has warm state, where execution is only a sixth busy. **Cold state over these links has not been run.**
