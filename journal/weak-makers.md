# Weak makers

**Replaced by** [ranking](ranking.md).

With four of thirteen nodes down, the beacon gives rank 0 to a dead one in 31% of rounds, and ranks 0 and 1 in 8%. Each
costs a rank delay, so the tail of the waits is made of these rounds. A maker that is slow or mute costs as much.

Figures are from `cargo test -p tess-consensus weak_makers -- --nocapture`: 13 bare consensus nodes in simulated time,
with a 30 ms round trip, syncs of 1 to 4 ms, 50 calls a second and no CPU cost. A *wait* runs from when all nodes know of
a call to its first finalization, so a client's is longer. Each fault is started at 20 points of one beacon sequence,
and the next 10 s are judged, since the first seconds are the worst. The rival designs are in commit 77dd40b.

## The bench

| Four makers are | No bench: p50, p99 (worst trial), ms | Bench |
|---|---|---|
| well | 95, 155 (155) | the same |
| crashed | 137, 435 (446) | 116, 305 (358) |
| slow: 200 ms, a quarter of a core | 144, 393 (416) | 116, 305 (315) |
| late by about the rank delay | 170, 666 (794) | 145, 421 (653) |
| naming batches that they withhold | 134, 433 (446) | 113, 303 (355) |
| keeping to the idle pace | 193, 615 (677) | 122, 423 (520) |
| making empty blocks | 133, 474 (494) | 112, 272 (415) |
| equivocating | 145, 313 (379) | the same |
| crashed, and 1% of frames lost (one run of 60 s) | 227, 662 | 166, 389 |

The longest pause in finalization with the bench was 660 ms, under late makers. They are the worst case because they
sometimes win: a round that they win with split votes is not finalized, and does not bench them. Equivocators here are
never benched either, for the same reason. Putting the proof against them in a block would do it; we have not built that.

The bench is recorded in each block, so all who extend one parent agree on the ranks, and a snapshot's block is enough to
go on from. We did not build private suspicion: nodes that disagree about rank 0 back different blocks, and finalize nothing.

**Empty blocks** win their rounds, so losing cannot be the only way to the bench: without a second rule, that row is the
same as with no bench. We thought of having voters hold back from an empty block while they know of work, but they
would disagree. The chain has evidence enough: an honest maker without work waits 1.5 s, so an empty block within 500 ms
of a busy one is suspect. It does catch honest makers whose execution lags, so it displaces at most one who lost a round.
A maker that includes one token batch escapes it.

**How many seats.** The plan was f. But an honest maker that stumbles once then frees a bad one, who loses a round and
frees the next. Four withholders, and a different honest node 200 ms slow every half second; nine runs of 40 s:

| Seats | Heights with a bad maker off the bench | p99, median (range) |
|---|---|---|
| 0 | 100% | 559 (514 to 675) |
| f | 81% | 464 (433 to 547) |
| 2f | 19% | 374 (317 to 535) |

We took 2f, the most that leaves an honest maker in the draw. The price is that, after a spell of bad network, four liars
could be four of the five who rank first, until trials refill the field at one node in 32 heights.

Two tries at this comparison misled us. With four *crashed*, f and 2f gave identical figures: when all nine votes are
needed, a late honest rank 0 backs only its own block, so it always wins and is never benched. Then a single 60 s run
with withholders put 2f last (682 ms, against 425 for f and 531 for none), which is why there are nine.

## Disagreeing about work

An idle round opens after 1.5 s and a busy one after 120 ms, and nodes need not agree which this is. A block with a
payload starts everyone's clock, which gives rank 0 one delay to answer. That alone starved a call that only one node knew
of: rank 0 answered with an empty block, and a node of rank 10 never got a turn within 1.5 s. Now the offered payload is
fetched, and nobody waits more than f + 1 delays in a silent round.

## Delays and stale blocks

The delay grows by rounds, not by time, so that an outage leaves it alone. It is each node's own, and that bit once in
10,000 random schedules (seed 9366). One node had learned a long delay and another had not. Both used it to decide when
an unfinalized parent opens the next round, so the quick node's rank 2 kept beating the slow node's rank 0, and
finalization took over 5 s to return. After two unfinalized heights all now open the round by the same delay.

Refusing blocks over 1 s old would deadlock after any outage, because a maker cannot make a second block in a round. So a
stale block is only put last. We thought that was enough. It was not: with 1.2 s of delay on every link, or clocks
seconds apart, every block looked stale to someone, who made a rival, and little or nothing was finalized. Staleness is now
waived while finalization lags, which is when block time promises nothing.

## On real processes, with full blocks

The `weak-makers` drill adds what the simulation above lacks: 2 MB blocks, and 200 Mbit/s a node. Consensus needed no change. Blocks
name batches by hash, so a rival block costs a kilobyte, and no run had more than two heights unfinalized. All that went wrong was
in how batches travel. The runs are in [docs/drills.md](../testing/drills/README.md).

**Letting votes overtake batches was a mistake.** A batch takes 60 ms or more to leave on such a link, and votes wait behind it, so we
moved batches to the links' bulk lane. The longest pause did fall, from 1.09 s to 0.78 s. But bytes sent for each finalized byte went
from 1.03 to 1.78 times those of the run without faults, and stayed there after the late makers had healed. Our reading: blocks now
overtook their batches, a node that lacked one for 30 ms fetched it, and each second copy made the links slower still. Other changes
lay between those two runs, so the lane may not have been the only cause.

We put batches back in the one lane, where a full link slows the rounds that feed it. A node also now waits longer before it fetches, up to
400 ms, each time that a fetched batch arrives twice. The next run sent 0.99 times the bytes, and paused for 0.62 s at most.

**Full blocks made every tenant wait**, 963 ms at the median with no fault at all. That is in [fairness](fairness.md); it is now 538 ms.
