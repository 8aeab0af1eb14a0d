# Ranking and choosing replicas by distance

**Current.**

**The problem.** At the World's sites a hold must take 1,250 ms and a buy 2,500, at every site. They took 1,321 and 2,577, in a run with no spike. So the line had no room for any disturbance.

## A model first

We wrote 40 lines that play rounds over the table of round trips, with 25 ms of execution. For the design that we had, it gave 1,228 and 2,455, where real nodes gave 1,228 and 2,452 over all sites.
The table has the worst site's p99 in that model.

| | A round, ms | Hold | Buy |
|---|---|---|---|
| a user's calls go to any replica | 185 | 1,228 | 2,455 |
| **they go to the nearest** | 185 | 988 | 2,263 |
| nearest, and the vote to confirm never waits for unanimity | 185 | 980 | 2,239 |
| nearest, and every message is relayed by its shortest path | 184 | 983 | 2,246 |
| **nearest, and only the nine most central nodes make blocks** | 172 | 931 | 2,042 |
| nearest, and only the five most central | 167 | 905 | 1,969 |

We had expected the gain to lie in consensus. Most of it lay in the client: a pool took its replicas in rotation, wherever they were.
**Relaying was not built.** These sites' routes hardly break the triangle inequality, so even free and perfect relays gain 5 ms. Five makers could be four liars and one honest node.

## Who says that a maker is far?

| Option | Verdict |
|---|---|
| Makers add their furthest peers to their [opinions](ranking.md) | Four liars and one honest node demote, and 11 of the 13 sites are among someone's furthest four. So liars would choose |
| The same, but it takes a quorum's opinions | Only São Paulo is among the furthest four of nine sites |
| A far node asks in its heartbeats to be passed over (M2) | That is private, so nodes disagree at each change. And four far nodes would take the places of those that restart |
| **A far node names itself in its own opinion** | Chosen (`makers.remote`). Blocks keep their format, all nodes agree, and a liar can give up only its own turns |

Only the last was built. The opinion lapses after 52 heights, so each remote node still makes about one block in 60, and renews it there. In a real sale the four furthest sites made 6 of 101 blocks, where they would have made 31.

## On real nodes

`onsale --subnets 2 --scale 0.25 --sites world --cell-kib 1`, for 30 or 40 s, once each on a busy machine. These are the worst site's worst windows.

| | Look | Hold | Buy | Give |
|---|---|---|---|---|
| b30a5155 | 409 | 1,321 | 2,577 | 3,787 |
| the nearest replicas first, `makers.remote`, and a wait for unanimity of at most 8 ms | 323 | 1,191 | 2,422 | 3,643 |
| that, with samples | 326 | 1,072 | 2,265 | 3,513 |

The changes of the second row were not run apart, so only the model says what each gains. One subnet with that build, at a lower priority on the same machine, took 1,338 for a hold.

**What we got wrong.** A pool that uses one replica widens to f + 1 whenever a request is overdue. A request to a far replica was always overdue, so pools stayed wide. London's looks had a p99 of 148 ms, which is Virginia's distance.
Patience now allows for distance. And where the next replicas are far, they get one request in 128 in place of an equal share. That is evidence enough to hedge on, and stays out of a p99.

We did not see [the spike](bugs/bug-341-honest-rivals.md) again, and do not know its cause. It came at 31 s, when checkpoints are due, so we suspect those.

`drill world --scenario world` then passed, with holds of 1,060 ms and buys of 2,288. At equal distances, `--rtt 150` gave 801 and 1,939, and `--rtt 300` 1,568 and 3,524.

## With four sites down

`drill world --scenario world-faulty` kills Europe's four nodes. It ran three times on a busy machine.

| | Hold (2,500) | Buy (5,000) | Slowest catch-up (10 s) |
|---|---|---|---|
| a pool goes on to its next nearest replica | 6,875 | 8,641 | 10.2 |
| the same, with the disks in memory and less other work | 2,906 | 4,698 | 8.3 |
| **it goes on to the next f + 1** | 1,983 | 3,957 | 6.0 |

In the second run only the six sites that Virginia and Toronto served missed. Their calls came to about 490 for each of two authors in a block, where an author is assured a 13th of its gas, or about 330 calls.
Any f + 1 authors can fill a block, so a pool that has lost its nearest replicas now uses that many. In the first run every site was late, after about two seconds without answers. We did not keep its logs, and the last run had the quietest machine.

## What it costs

- If the liars are all central, they make four blocks in nine until they are demoted, and not four in 13.
- A liar that is the only replica near a pool keeps that pool's calls until it is doubted. Rotation used to give it a 13th of the time.
- Each busy pool holds a connection to every replica, for a ping every 10 s.
