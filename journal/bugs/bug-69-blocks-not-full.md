# Bug 69: `drill weak-makers` did not fill its blocks

**How it showed.** On a quiet machine the drill's blocks were 47% full, against 90%. So the failure of top makers under load was not being tested with blocks of 2 MB.

**Cause.** The test was wrong. Its load was sized for rounds of 120 ms, and they now take 50. At that pace full blocks take 38 MB a second, and the drill's links carry 25. Nor can callers fill blocks
at a slower pace, because admission is built to keep batches from waiting: a node may have 384 KiB unfinalized (A2), and it admits less as that waits longer (V3).

| Tried first | Where | Blocks full |
|---|---|---|
| 2,816 calls of 16 KiB a second, at 50 ms | real processes | 48% |
| 1,200 a second, at 120 and 150 ms | real processes | 81 and 82% |
| the same, at 150 to 400 ms | simulator | 79 down to 67% |
| with 576 KiB unfinalized, at 120 to 400 ms | simulator | 87 down to 68% |
| with a second subnet's stream in each block | simulator | 86% at 120 ms; over 90% only with rounds of 300 ms |

**Fix.** The drill is played twice, and every limit is kept. `usual-blocks` is the drill as it was, but is not judged on fullness. In `full-blocks` the pace is 150 ms, and the nine sound nodes also seal batches
of their own, past admission (`Strategy::BRIM`). The record is not told of that, so the checker holds them to all that it demands of honest nodes.

**Tests.** The drill passed in its one run, alone: its full blocks were 90.8% full, which is narrow, and finalization paused for at most 0.51 s. In the simulator,
`full_blocks::the_load_of_the_drill_fills_blocks_to_90_percent` replaces the expected failure `honest_callers_can_fill_blocks_to_90_percent`, and has 79% without the strategy.

**Cost.** The drill takes twice as long. `tess` is unchanged. Fullness is judged only in the sale without faults, as it always was.

**Independent attack.** The slower pace hid the makers' lateness of 150 ms: in the simulator no height of 53 had a rival block, against 34 of 108 at the usual pace. They are now 250 ms late
in `full-blocks`, which gives 12 of 54. With that the replacement was found as strict.
