# Bug 709: a stepping clock stopped a subnet

**Who found it.** The tester of consensus and the record, on real nodes.

**How it showed.** One node of four was down. Another's clock was a minute slow, and stepped back every 0.8 s. Nothing was finalized.

**Cause.** Each step back began the second in which the own clock stood in for absent peers, so it always had two votes of four.

**Fix (rule `time.clocks`).** The last median stands in, and a step does not begin that second again. See [One vote for each clock](../one-vote-for-each-clock.md).

**Test.** The simulator has `a_slow_clock_that_keeps_stepping_does_not_stop_a_bare_quorum`.

**Cost.** None.
