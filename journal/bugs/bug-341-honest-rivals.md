# Bug 341: honest makers made rival blocks

A maker whose block has a rival cannot vote to finalize, and makes no payload until that round is final (M3). We found two ways in which an honest maker took a turn that was not its own.

**Far makers seemed silent.** With `--sites world`, a near quorum makes a round every 180 ms, and the furthest nodes' votes can be 300 ms behind. Twice in 7 s a block of a far maker took over 440 ms to become final,
in place of 360, and the next block came only then. We infer that its maker had passed the far one over. Such seconds had a p99 of about 1,400 ms, against 1,150 to 1,200.
While a round trip is longer than the pace, a node's votes may now be one round further back (M2). A dead maker is then noticed a round later.

**An equivocator was caught late.** Passing it over moved every rank up by one. If the first turn was over by then, the third maker's turn came at once, 11 ms after the second's block had left.
A story in the simulator's `lost_batches` had been passing over such rounds, and failed when a change of timing left it no other. An equivocator now keeps its rank in a round whose first turn is over.

With both fixes, `--subnets 2 --scale 0.25 --sites world` met World's first row in one run of 20 s with the disks in memory: holds took 1,186 ms and buys 2,391.
`drill world --scenario europe` passed its one run, on 24 cores, with holds of 296 ms and buys of 518 at the worst site.
**`drill world --scenario world` missed its row,** with holds of 1,513 ms and buys of 3,170 at the worst site, on a busy machine. Every second but five had holds within 1,241 ms. Those five began at 31 s, and we did not find out why.

## What else the slowest calls wait for

These are single runs on 16 cores of a busy machine, with the disks in memory, before either fix.

| `--subnets 2 --scale 0.25`, 14 s | Hold | Buy | Aim |
|---|---|---|---|
| `--rtt 300` | 1,550 | 3,683 | 1,800 for a hold |
| `--sites europe` | 423 | 808 | 500, 1,000 |
| `--sites world` | 1,742 | 3,202 | 1,250, 2,500 |

With `--subnets 2 --scale 0.1 --faults chaos` for 50 s, holds took 310 ms and buys 691, where the aims are 300 and 650. Calm seconds of that run had a p99 of 200 to 210.

| Fault | A hold's p99 in those seconds | Why |
|---|---|---|
| any node away | 225 to 250 | the vote to confirm, a pairing, and a quorum that needs its slowest member |
| a first maker dies within a round of its turn | 310 to 350 | one rank delay: a gap of 160 to 175 ms between blocks |
| two nodes delayed by 23 ms beside two that send false shares | about 300 | every quorum needs the delayed nodes |
| a node begins to drop calls | 440 to 460 | its clients' hedge |
| a maker is cut off from other subnets | buys of up to 730 | its block takes no slices |
