# Bug 2281: a block is dated past what fast clocks excuse

**Found by** a search of 10,000 new seeds, in 150404594 (one node) and 150407252 (four).

**How it showed.** All of a subnet's clocks were stepped a minute or two ahead, and then set right. Block time cannot go back, so the simulator waits for the last date that the fast clocks had shown.
In the first seed, block 247 was dated 0.276 s past that date, and each later one a microsecond more. In the second the excess is 0.18 s.

**Cause.** Not proven. A node may go on for a moment with what it last read of the clocks, or the simulator's excuse may end too early. Nothing was tried, and the check is unchanged.

**Test.** `no_block_is_dated_past_the_last_reading_of_fast_clocks` plays the first seed, and is expected to fail.
