# Batches that miss their block

**Not chosen.**

**The problem.** On 34 machines, the longest step of a hold was from its sending to the making of its block: 99 ms typically and 196 in the slowest 1%, where two trips and half a round are about 70. We took that for batches that miss their block.

**Nothing here was kept.** Calls were later sent straight to the maker [in another way](hints.md).

## A margin

Commit 3e419787 counts each batch that is left out of the block that it was sealed for. A miss makes its author seal 2 ms earlier, up to a third of a round, and 250 batches that are in time take that back. So misses should settle below 0.4%. `X_NO_MARGIN=1` leaves only the count.

| One run each; a hold's median and p99 in ms | Without | With | Batches that missed, without |
|---|---|---|---|
| the simulator, 13 nodes, trips of 14 to 16 ms | 150; 179 | 150; 179 | 0 in 203 blocks |
| trips of 14 to 26 ms, and workers up to 8 ms late | 237; 276 | 238; 278 | 2 in 175 |
| trips of 14 to 36 ms, and the same workers | 301; 355 | 301; 355 | 0 in 141 |
| real nodes, one subnet at 7,500 calls a second, on a busy machine | 273; 420 | 252; 351 | |
| | 239; 334 | 230; 335 | |
| | 183; 326 | 200; 294 | 14 in the sale, or about 1% |

The lead of a batch already includes the round trip's deviation, and the maker's grace covers the rest. On the busy machine the pace had stretched to between 70 and 100 ms, and that explains most of the tail: the oldest call of a batch waits a whole round.
Those three pairs differ by less than like runs do, and the margins stayed under 7 ms. **The miss rate on separate machines is still unknown,** and that commit would measure it.

## Calls straight to the coming maker

This was not built. An emulation had taken 20 ms off the median, and gave p99s of 185 and 168 against 187 and 185. With so few misses it can save one trip and no more. It needs the ranks at every pool and gateway,
sends those calls twice, and has one node send a whole block's calls to twelve others within a round.

## Under faults

One subnet ran for 60 s with `chaos`, at 1,200 calls a second on four busy cores. Holds had a median of 190 ms and a worst p99 of 337. Seven half-seconds had holds of over 300 ms, and the longest took 398.

| Holds over 300 ms | What happened then |
|---|---|
| 79 | a round of 142 ms, whose maker had been throttled to 13% a second before |
| 56 | a round of 206 ms, as a node that had lost power came back and another was rewound |
| 37 | no long round. We did not find the cause |
| 37, in two | a round of 126 ms, whose maker was equivocating |

So most of this tail is one failed turn, which costs a rank delay, on top of the vote to confirm that any absent node causes. No hold took as long as the 888 ms that a quarter of the launch has given, so that needs a full machine to trace.
