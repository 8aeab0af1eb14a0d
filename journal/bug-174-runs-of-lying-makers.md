# Bug 174: liars can hold calls between subnets for just over a test's second (open)

**How it showed.** The fault test `liars_whose_blocks_take_no_slices_cannot_make_the_destination_idle` failed at cc76057. Its slowest 1% of calls waited 1.00 s, and must wait less.
It passes again since a later commit changed the size of the probe's module, which moves the schedule. **That is luck, and no fix.** The test is unchanged.

**Cause.** Probably a run of lying makers. Four of the destination's 13 nodes make blocks that take no slices, and nothing ranks them lower for it. The slowest calls are neighbours that all end in one block, as they would after such a run. The makers were not traced.

It is not new. With 16 moments for the start of the load, that wait was 0.78 to 1.03 s here, and 0.91 to 0.99 s at 3c98b87. So any change can make that test fail.

**Test.** `nor_can_they_hold_calls_across_for_a_second_whatever_the_beacon` is expected to fail.

**A fix is left to try,** and has not been built: to rank a maker last if its block leaves out a stream that was known to be waiting. The delay is within the 2.5 s that SECURITY.md states, and nothing is lost.
