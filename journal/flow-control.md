# One window on execution, in place of shrinking blocks and a chosen pace

**Partly replaced:** the fixed window of two heights is now [one that follows the distance](execution-window.md), and the fixed pace is now [a stretch](stretching.md).

## The problem

Rounds of 50 ms need more CPU than a crowded machine has, so they must stretch. Consensus must also not outrun execution. The old
rule for that halved blocks at a lag of 2 heights, quartered them at 4, emptied them at 6 and refused liars' at 12. Between 6 and 12,
honest blocks were empty and liars' were full, so liars who could fill execution starved the clients.

## The options

1. **A window.** A node makes or votes for a payload at height h only once it has executed h - 2. Rounds then go at the speed of a
   quorum's execution, for honest makers and liars alike, and blocks stay full.
2. **A chosen pace.** Each maker records the pace that it wants, from its own wait for the processor, and the longest that f + 1
   ask for applies. Commit 7d4c794 has the agreement on it. We never connected a measurement, because the comparison below showed
   that no choice of pace would help.

## The figures

Two subnets of 13 at 9,000 calls a second, sharing an 8-core EPYC VM with the driver, for 15 s. Each row is one VM, and each cell one run:
worst-window p99 of a hold in ms, and the replicas' cores.

| Window alone (least pace 50) | Pace 90 | Pace 130 |
|---|---|---|
| 307, 6.0 | 368, 5.3 | 412, 4.6 |
| 400, 6.3 | 392, 5.8 | 453, 5.0 |

At 12,000 calls a second the window alone gave 577, and a pace of 120 gave 801. So we kept the window and removed the rest.

The price is CPU. With the window alone, a machine uses all that it has before rounds stretch. An operator who wants to leave some idle sets
`busy_ms`. The longer paces also suffer from batches that miss their block ([naming-batches.md](naming-batches.md)), so the comparison should be repeated once that is fixed.

## What the simulator found

A node without room is a node that disagrees about which blocks are valid, and the first version let that last for ever.

- Seed 121, and eight more of the first 300. Two restarted nodes had no room until a new block was endorsed, and the quorum needed them. They made
  empty rivals in every round, so nothing was finalized, so they never got room. They now join f + 1 votes before the next maker's turn.
- Seed 103. One node had room, one had none and one was bound by an old promise, so no block had f + 1 votes. Lack of room now
  only delays a vote, by a round timeout, as the age of a block does.

We had guessed that makers would need a wider window than voters, so that a slower maker would not lose its turn. It does lose it,
and that turned out to be what we want.
