# Bug 166: idle nodes did not notice that their clocks had been set right

A search of new seeds found it.

**How it showed.** Seed 134000105 failed on a block's date. Four of seven clocks were over a second ahead, and two of them were set right. A block that was made 0.9 s later was still dated by the old majority.

**Cause.** Rule T2 has a node send a heartbeat as soon as its wall clock jumps. But a node, real or simulated, read that clock only when it was polled, and an idle one sleeps for up to 1.5 s in the simulator, or one second as a process (`SLEEP_MAX`). The two were woken by the block itself,
and five others had voted for it before they heard from them. So the observer was right. The harm was small: a majority of fast clocks could drag block time on for one more idle round.

**Fix (rule T2).** While its clock is over 500 ms from its reading of any peer's, a node wakes every 200 ms.

**Test.** `regressions::a_majority_of_fast_clocks_dates_no_more_blocks_once_it_has_ended_in_an_idle_subnet`, which was seen to fail without the fix, with the seed's message. The seed passes too, but other changes had already moved it.

**Cost.** Up to five more polls a second while clocks disagree, or a liar says so. No vote or message has changed.

**Limit.** The others still learn of it only after those 200 ms and the heartbeat's way. The observer allows 500 ms for errors in reading clocks.

**Independent attack.** A tester who did not write the fix could not make real nodes show the bug, before the fix or after it, in 16 trials each. So that confirms only that the fix does no harm: a wrong clock added no measurable CPU.
The tester did not rerun the seed, and corrected this page, which had said that a real node sleeps for 1.5 s too.
