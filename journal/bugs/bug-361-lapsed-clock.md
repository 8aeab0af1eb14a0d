# Bug 361: the simulator finds block time ahead where half of the clocks are fast

**How it showed.** Seed 2063 fails at 56d3266f: a subnet of four notarizes a block that is dated 120 s ahead. At that moment one clock is 120 s fast, and another an hour.
A third node has been cut off for 16 s, since a moment when its own clock was wrong.

**Cause, by reading.** That node's reading was outvoted and has lapsed (rule T2), so the fourth goes by the median of three. The check counts every node that has once been heard, and takes the lower median of four.
The protocol promises nothing of the time while half of the clocks are wrong, so we take the check to be the one at fault.

**A wrong guess.** The seed has handovers, and the node that is cut off is four epochs behind. But the seed still failed when the check ignored heartbeats of other epochs, and when nodes forgot their leavers' clocks.

**Fix.** [An independent reader](../changed-tests.md#two-tests-that-are-themselves-wrong) agreed that the check was wrong, and set the terms of a replacement. The check now stops counting a peer whose last heartbeat is 4 s old, and whose clock in it
has been over 500 ms from the median. It works that out from the heartbeats, and does not ask the node.

**Test.** `a_silent_nodes_clock_stops_counting_only_if_it_was_outvoted`.
