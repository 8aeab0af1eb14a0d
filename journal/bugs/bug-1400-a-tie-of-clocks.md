# Bug 1400: true clocks that fell silent in turn left block time to a minority

**Found by** the tester of the fixes of clocks. Six clocks of 13 were an hour fast. One true node was paused, and two more 7 s later. Block time jumped an hour ahead. Pausing all three at once did no harm, and version 13 passed.

**Cause.** After [bug 1321's fix](../only-what-was-agreed-lasts.md), each reading decided anew whether a majority agreed with its clock. The first pause made a tie, which erased that for every true clock that was still heard.

**Fix.** Without a majority, a clock keeps its earlier agreement as long as its reading is near both that and the agreed time. The old value is kept, so a drifting clock cannot carry it along.

**Test.** `true_clocks_that_go_off_in_turn_still_keep_block_time_from_running_ahead`. No tester has tried this fix yet.

**Cost.** None is known.
