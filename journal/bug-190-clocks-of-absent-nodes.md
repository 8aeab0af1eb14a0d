# Bug 190: the wrong clocks of nodes that were switched off kept their say

**How it showed.** A tester of the core found it with real nodes. Four clocks of 13 went a day ahead, and those nodes were switched off. Later three other clocks went ahead.
Block time jumped by a day, a timer ran an hour early, and block time then stood still. Of four nodes, two slow clocks in turn stopped block time. There were never more than f wrong clocks at once.

**Cause.** Rule T2 took the median of every reading that a node had ever made, however old. So the wrong clocks of different times added up to a majority.

**Fix (rule T2).** A reading that has been over 500 ms from the median since its peer's last heartbeat is *outvoted*. It lapses once that peer has been silent for 4 s, as in rule T4.
The peer then counts as never heard. That state is safe against f wrong clocks: a quorum of readings has a true majority, and with fewer the node's own clock stands in for the rest ([bug 13](bug-13-slow-clocks.md)).

We did not let every old reading lapse. Silencing four honest nodes would then let five wrong clocks move block time, where it takes seven. And after each partition or pause, a node with
a wrong clock would go by that clock again. A true reading, carried on by the monotonic clock, stays true.

**Tests.** In the simulator's `after_outages`, `the_fast_clocks_of_nodes_that_are_off_do_not_help_others_to_move_block_time` and
`the_slow_clocks_of_nodes_that_are_off_do_not_help_others_to_stop_block_time` were seen to fail without the fix. `the_true_clocks_of_nodes_that_are_off_still_keep_block_time_from_running_ahead`
passes before and after it, and guards against the simpler rule. The tester's cases, on 13 and on 4 real nodes, pass.

**Cost.** No message has changed. If f nodes went down with slow clocks, f + 1 fast clocks among the rest now move block time. No rule avoids that: it looks the same as f + 1 true clocks against f slow ones.

**Limits.** A node counts as running for 4 s after its last heartbeat, so two groups of wrong clocks that are less than that apart still add up.
