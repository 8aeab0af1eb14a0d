# Watching a stream

**Current.**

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
That rule has since been deleted.

## Both failures came from the window

We traced every request, answer and block. The [maker's window](bugs/bug-708-backlog-on-thin-links.md) had come after the limits were set, and had used up their margin.

**The seconds.** With liars at both ends the stream is short of throughput, and a call waits behind the backlog.

- The window's top of 512 KiB takes 130 ms to notarize at 480 Mbit/s, and a rank delay is 94 ms. So each honest maker grew until it lost a round. The loser was demoted, which
  gave the liars more turns, and the makers after it were taken by surprise and made blocks without slices.
- Each maker learns alone, in about one turn a second. Growing by half, it needed five turns, so the backlog grew for the first seconds.

The missing principle was that the window's top must fit in a rank delay on the links that we design for, and be reached in a few turns.

**The copies.** For each copy that a block took, once the window doubled: 1.0 repeated the block ahead, which a maker has not seen when it asks; 0.45 came after the block was made; 0.35 to 0.45 went to
nodes that made no block; and 0.2 did not fit. The first two follow from the round trip. The third is partly the second-ranked maker, who asks whenever a large block is slow to arrive. The slow start nearly doubled the bytes sent in the first seconds.

The figures are the least, mean and greatest over seeds from 1 on, with the number of seeds in brackets. The tests' own seed, 0, was not run until we had chosen. Options that looked poor were dropped after two or three seeds, so small differences between those mean nothing.
Commit f249c8f9 has them all.

| Option | Copies sent for each taken (limit 3.3) | p99 in s, liars at both ends (limit 4) |
|---|---|---|
| with the early withdrawal | 2.92, 3.08, 3.34 (8) | 3.00, 3.79, 4.22 (5) |
| without it, as are all below | 3.41 (1) | 3.30, 3.83, 4.45 (4) |
| ask for large slices only a timeout before the block | 3.23, 3.24, 3.25 (2) | |
| or one and a half round trips before | 3.22, 3.29, 3.36 (2) | |
| ask for one large answer in a turn | 3.47, 3.56, 3.65 (2) | |
| both of the last two | 3.57, 3.70, 3.83 (2) | |
| the window grows by the rank delay over its block's time | | 3.05, 3.33, 3.60 (2) |
| the window doubles | | 3.32, 3.45, 3.58 (2) |
| the window stops at 384 KiB | | 1.67, 1.98, 2.35 (3) |
| it doubles, and stops at 280 KiB | | 0.97, 1.41, 1.65 (3) |
| it triples, and stops at 384 KiB | 2.97, 3.08, 3.16 (3) | |
| *A: it doubles, and stops at 384 KiB* | 3.00, 3.08, 3.22 (7) | 0.90, 1.30, 1.63 (5) |
| A, and a partner fails if a known slice misses the block | | 1.07, 1.30, 1.53 (2) |
| A, and the early withdrawal | 2.96, 3.04, 3.20 (3) | |
| A, and that without its conditions, which adds 30 ms to the median | 2.80, 2.88, 2.94 (3) | |
| A, and ask a timeout before the block | 3.05, 3.19, 3.37 (3) | |
| A, and one large answer in a turn | 3.28, 3.37, 3.47 (3) | |
| A, and one request in a turn | 3.08, 3.11, 3.15 (3) | |
| A, and no request while a window's worth is held | 3.00, 3.06, 3.13 (8) | |
| that, and credit for only one window of a backlog | 2.93, 2.98, 3.09 (3) | |
| or for two | 2.94, 3.04, 3.10 (3) | |
| A, with two windows for both | 3.00, 3.04, 3.11 (3) | |
| **B: A, and only a first maker asks for large slices** | **2.84, 2.97, 3.12 (16)** | **0.90, 1.36, 1.68 (8)** |
| B, and no request while a window's worth is held | 2.85, 2.92, 2.98 (12) | 1.18, 1.89, 2.59 (10) |
| or while two are | 2.87, 2.96, 3.04 (8) | 1.01, 1.68, 2.44 (10) |

We chose B. The last two rows add a rule, and the block ahead often takes what a maker holds, so it then has too little. As built, a window under 80 KiB still grows by half, so that thin links are treated as before.
That version gave 2.78, 2.96, 3.09 copies and 0.90, 1.30, 1.71 s on eight new seeds. The tests' own gave 3.03 copies and 1.86 s.

**Wrong guesses.** We expected the waste to be a matter of when a maker asks and stops asking, and five such options gained little or lost. They go by the node's round trip, and a maker's own large blocks inflate that:
its rank delay rose from 94 ms to as much as 380 ms. That also spoiled the window that went by time, and probably explains why some makers ask two rounds ahead. We left it, since it belongs to the pacemaker. We also suspected honest partners' being blamed, but under A no backup sent a slice in four traces.

**Costs, and what is left.**

- One block takes at most 384 KiB of slices, a quarter less, also on faster links. `gas.streams` still prices 512 KiB, since changing it would change execution.
- The top is a constant. Links somewhat slower than 480 Mbit/s still find their window by losing rounds, and doubling overshoots by more.
- A second-ranked maker's block brings no new large slices.
- The early withdrawal did help a stream of 24 kB a block, which keeps the pace: 2.24 copies with it, and 2.54 with the table's last row but one (3 seeds).
- With small slices alone, those two gave the same copies and waits to two decimals on three seeds. The sale was not run.
