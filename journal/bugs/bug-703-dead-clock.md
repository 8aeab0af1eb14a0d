# Bug 703: a dead node's clock and one drifting clock stopped a subnet

**Who found it.** The tester of consensus and the record, on real nodes.

**How it showed.** One node of four was dead, and another's crystal lost 6 s. Nothing was finalized until that node restarted.

**Cause.** The dead peer's reading never lapsed. It was an offset from the node's own monotonic clock, so it drifted with that, and made two votes of four. The earlier middle value won, and the node refused every block as early.

**Fix (rule `time.clocks`).** Every reading lapses after 4 s. See [One vote for each clock](../one-vote-for-each-clock.md).

**Test.** The simulator has `a_dead_nodes_clock_does_not_vote_for_a_crystal_that_drifts` and `a_dead_nodes_clock_does_not_vote_for_one_that_was_as_slow`.

**Cost.** Fewer wrong clocks move block time while nodes are down. That page has the figures, and the tests that were replaced.
