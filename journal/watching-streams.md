# Watching a stream

**The problem.** Only a node about to make a block asked for slices. After a liar's empty block, with another liar next, no honest
node knew that the stream held anything, and the subnet slept for 1.5 s at a time. A review measured a p99 of 15 s. It also found
that four times as many slices were sent as blocks took, and nine times when the source was overloaded.

The figures are from the simulator, one seed each: two subnets of 13, a 30 ms round trip, 480 Mbit/s links, and 20 small calls a second
that cross and return. The bulk stream carries 1.6 MB a second beside them, and the overloaded source is given twice that.

| | Before | Every node renews its credit when idle (6e6e1ed) | **Watches** |
|---|---|---|---|
| p99, four liars at the destination | 1.4 s | 0.75 s | 0.76 s |
| the same, with the bulk stream | 15.5 s (the review's) | 2.1 s | 1.2 s |
| and four late ones at the source | 14 to 20 s (the review's) | 1.7 s | 2.4 s |
| copies sent for each taken, with the bulk stream and no liars | 3.6 | 4.8 | 3.0 |
| the same, from an overloaded source | 8.1 | 15.8 | 8.2 |

Renewing is one line, but sends each burst to all 13 nodes. A watch asks only whether there is a slice, and also ends the credit that a
maker has left after its turn. Its answer needs no proof: a false one only causes empty blocks, which any client can. After later changes
to batches the three p99 were 0.76, 1.3 and 2.8 s. The story's limits of 1, 2 and 4 s were set after these runs. We had first hoped for 1.2 s
in all three.

**Liars at both ends.** After an unrelated change the story's third case took 4.01 s, and failed. One run had misled us: started at eight
different times, it gave 2.0 to 7.3 s. We guessed that large blocks were losing their rounds, and that makers with a late partner should
ask a backup sooner. Both were true, and neither was the main cost. A trace of every block showed a pause of 300 to 600 ms after most empty
ones. The next maker was a liar, or had a lying partner that never announced anything, so the few who knew of the backlog waited for their ranks.

| p99 in s, over six or eight starting times | Best | Worst |
|---|---|---|
| as it was, with 768 KiB of slices in a block | 2.0 | 7.3 |
| watch as soon as the newest notarized block is empty | 3.1 | 6.6 |
| drop held slices as soon as the chain has passed them | 2.9 | 6.8 |
| 512 KiB in a block | 2.0 | 5.2 |
| that, and a partner fails if its slice misses the block | 1.7 | 4.9 |
| 512 KiB, and always ask a backup for a large stream | 1.7 | 3.4 |
| a block's slices show every node that there are more | 2.6 | 4.5 |
| **that, with 512 KiB** | **1.6** | **2.0** |
| that, and a partner fails if its slice misses the block | 1.3 | 2.0 |

Every certified slice already carried its stream's head, so the cure adds no message. The last row's extra rule was not worth its gain.
The cost is a third off the most that one block can take from all streams, which the launch does not come near.

**Liars that only announce.** A watch withdraws credit, so the announcement that answers it cancelled the node's debt. A reader asked whether
a liar could use that. It could: it sends one large slice, and from then on answers each watch and nothing else, so it never fails and gets no backup. Our liars had
missed this, because they drop their announcements. We guessed that it would cost no more than a late slice does, and were wrong.

| p99 in s, best to worst of four starting times, with liars at both ends | Liars only announce | They also send, 200 ms late | Copies sent for each taken, with no liars |
|---|---|---|---|
| as it was | 2.8 to 10.1 | 1.7 to 2.6 | 3.08 |
| an announcement cancels no debt | 1.0 to 1.4 | 1.2 to 2.7 | 5.65 |
| a node that has not answered gets no watch | 1.0 to 1.1 | 1.0 to 1.6 | 3.36 |
| **it cancels no debt for a slice that was known to exist when asked for** | **1.3 to 2.5** | **1.1 to 2.0** | **3.08** |

We chose the last because it costs an honest stream nothing. The third is better under attack, but sends 9% more copies at all times, which is past its test's limit of 3.3.
Liars that send 100 or 400 ms late, or only the first answer to each request, gave at most 1.7 s both before and after.

A second reader found that this rule can blame an honest node. A batch shows that *some* node of the source has the slice endorsed, and the partner may not have it yet.
If the watch reaches the partner first, it has no credit left and can only announce, just as the liar does. Liars can make that likelier by keeping their signatures from it.
No answer is at risk, and a partner is never given up: the cost is a backup's copies, until 8 to 16 s after the last such slice. An honest backup that is blamed gives way
to the next, which may be a liar. This was found by reading, and the 3.08 copies above were not measured with a partner that lags.

**What we could not cure.** An overloaded source answers several makers' requests at once, after their turns, so its surplus is as before.
Letting each request stand until its first answer raised that to 10.8 copies.

**On real nodes,** `onsale --subnets 2 --scale 0.1 --seconds 45 --faults adaptive --strategy starve` gave a worst p99 of 187 ms for holds,
645 ms for buys and 945 ms for gifts, on 5.1 cores of a quiet 32-core EPYC. That is one run, and its subnets are never idle.

## Withdrawing credit before the block

[Longer slices and chunks](restores-without-clocks.md) moved the schedule, and `large_slices_stop_coming_when_a_makers_turn_is_over` failed with 3.35 copies. With the old sizes two of five seeds reached its limit too, so the system had no margin.
A maker withdrew its credit only once it had made its block, and the answers of the last round trip were always too late. It now withdraws it a round trip before.

| | Seeds | Copies sent for each taken (limit 3.3) | p99 in s, liars at the destination (limit 2) | and at the source (limit 4) |
|---|---|---|---|---|
| old sizes | 5 | 3.13 to 3.31 | 0.98 to 1.49 | 3.64, one seed |
| new sizes | 5 | 3.22 to 3.39 | 0.87 to 2.12 | not run |
| always withdrawn early | 5 | 2.84 to 3.02 | 1.11 to 2.13 | 2.36 to 4.75 |
| **only at the pace, with no backlog and no backup** | 4 | **3.03 to 3.24** | **1.04 to 1.45** | **1.94 to 3.73** |

The last two rows also had other changes beneath them, with which the test's own seed gave 3.30, 0.92 and 3.58 before this one. The second test's waits vary widely from seed to seed, so an unrelated change can still take them past their limits.
The effect on the sale was not measured.

**That was not enough.** After further changes elsewhere, the tests' own seed gave 3.33 copies and 4.16 s, and both fail. The conditions that spare the liars' case take back most of the saving.
