# Bug 704: a state 29 s old was served after a clock step

**Who found it.** The tester of consensus and the record, on real nodes.

**How it showed.** A node was paused for 25 s, and woke cut off, with its clock set back by as much. For 5 s it answered reads from before the pause.

**Cause.** A step back dropped every reading, so the node believed its own clock. It certified the blocks that waited in its sockets, and took them for new.

**Fix (rule `time.clocks`).** The last median outlasts a step, and the ages of states go by it. See [One vote for each clock](../one-vote-for-each-clock.md).

**Test.** The simulator has `a_node_that_wakes_cut_off_with_its_clock_set_back_serves_nothing_old`.

**Cost.** None.
