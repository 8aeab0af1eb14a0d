# Bug 362: the simulator judged an ended epoch's blocks by old clocks

**How it showed.** In seed 82 of 73f04ae4, a block that was dated 5.3 s ahead was notarized while all four clocks were 5.1 to 6.0 s fast. The check allowed only 5.1 s.

**Cause.** The fault was the observer's. It copies an epoch's record when it has counted the last block's confirmation, and that copy kept the lead that the clocks then had, 4.5 s.
Nodes that lacked the confirmation went on with blocks after the last, and their clocks moved on. We worked that out from the seed's trace, since later changes had altered its course.

**Fix.** Every epoch of a subnet is judged by its present clocks. **Test.** `blocks_after_the_last_are_judged_by_the_clocks_of_their_own_time`.
