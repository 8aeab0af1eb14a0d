# Sources of snapshots that lie

**Current.**

**The problems.** A review found three ways for liars to hold back a node that was behind.

- Two of them answered "I no longer hold that" and offered the snapshot again. The request went back and forth between them for ever.
- One false hint hid the node's own state from its download. A node fetched 1.4 GB where it needed under 1 MB, and kept it all on disk.
- An offer that was never served stopped a node from executing its own log.

## What we chose

| Problem | Not | But |
|---|---|---|
| Whom to ask | Count "gone" as a failure. Honest nodes say it whenever a pin is dropped, and a liar can send one true hash instead | Sources take turns (J5), which does not depend on what the answer was |
| Where to look in one's own trie | Prove the hint with the path to a leaf, which adds a leaf to every outline | No hint. The branches on the way to an outline are already proved, and lead to the same place in the node's own trie |
| The disk | Compact the drafts. Their nodes are shared with versions, so moving them is delicate | Remove the segments that nothing uses, and start again after four times the largest draft (J6) |
| Executing or fetching | Rules for when to leave the log | Do both (J3) |

The other options were only reasoned about. Where the node's trie has a branch that the snapshot's lacks, both sides are tried, for up
to 16 subtrees. Past that, it fetches something that it has.

Executing during a download exposed an older fault. A download's spill could save nodes of a version newer than the next checkpoint,
which then removed their segment. Such a checkpoint now keeps every segment that a node in memory uses.

## Figures

From the simulator: 13 nodes, a 30 ms round trip, 12 MB of state, and nodes 0 to 3 lying. Seconds until the node serves.

| Liars | Down for 60 s | Wiped | After a power cut of all |
|---|---|---|---|
| none | 1.6 | 0.9 | 5.0 |
| "gone" | 1.6; before, not within 30 | 1.6 | 5.0 |
| silent | 1.2 | 1.6 | 5.0; before, 60.4 |
| one outline at a time, 150 ms late | 1.6 | 1.7 | |
| subtrees in place of outlines | 1.6 | 1.6 | |

Silent liars first cost the wiped node 3.1 s. That fell when the fetcher began to give up early on peers that had already failed.

## The seeds

Three seeds in sixteen have f nodes attack snapshots to the end. With only the turns taken out, 800 seeds all passed, although the
story fails. We think that the node then caught up from its peers' logs instead. `--control sources-do-not-take-turns` now also stops
execution during a download, as the old code did, and 1 of the first 500 seeds failed: seed 95.

## Liars chose the pins

The argument took for granted that honest nodes pin the same heights. But a node pinned the first height *that it got a certificate for*.
While one honest node of 13 is behind, the other eight need a liar's share for every certificate, so four liars can give each its first
certificate at another height. Every snapshot then had one honest source. In the simulator, 60 MB took 41.6 s against 2.8 s, and 11.9 s with
four groups of two.

Pinning by execution alone does not work, because the liars can leave that height without a certificate. Sending each certificate on does
not either, because the liars can complete all eight at one moment. So the nodes now converge on the lowest pin that any of them has (J7).
With 24 MB the same attack gives 2.4 s against 2.3 s, where it gave 12.4 s. It costs nothing unless a height just before a pin was passed over. Liars can then
make a node keep up to 48 more versions for each pin; we have not measured that memory.

That change moved the timing of the story of liars who trickle, and it failed: 1.66 s against 0.82 s with no liars. It had passed only because
the idle pace hid the cost. Near the end of a download a request waited four timeouts before it went to a second source, and the liars answered
just inside that. With two timeouts the node takes 1.1 s. With one, a third of the pieces were fetched twice.

## Slow liars were always next

Sources with equally many open requests took turns by when each was last *asked*. A liar that answers slowly was asked longest ago, so a download's last request could go through all four liars in a row.
A change of two bytes in the heartbeats exposed that: with liars who trickle, a simulated download took 1.57 s, where it had taken 0.93 and the test allows 1.5. An answer now counts as a turn too, and the test passes unchanged.
