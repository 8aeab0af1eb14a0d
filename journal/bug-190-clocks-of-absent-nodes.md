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

## Heartbeats that waited for a paused node

**How it showed.** An independent tester broke that fix on 7 and 13 real nodes, in 4 runs of 4. While f clocks were a day ahead, the other nodes were paused, and the f were killed. 20 s later the others resumed,
f of them with clocks a day ahead. Block time jumped by a day.

**Cause.** A heartbeat counted from when it was read, however long it had lain in a socket. So the dead nodes' clocks had their say for 4 s more.

**Fix (rule T2).** A heartbeat gives a reading only if its echo shows that it was sent in the last 4 s, or since its peer's last silence of 4 s ended. A node that died during the silence can show neither.
A peer that is always far away shows the second after one round trip. A liar gains nothing: it could always send a fresh heartbeat, or none, and it moves only its own reading.

**Tests.** `heartbeats_that_waited_for_a_paused_node_give_no_say_to_the_clocks_of_nodes_that_are_off`, in `after_outages`, and `late_heartbeats_give_no_reading_after_any_number_of_silences`, in `clocks.rs`,
were seen to fail without the fix. `peers_that_are_always_far_away_still_overrule_a_wrong_clock` passes before and after it, and guards against dropping every old heartbeat.
The tester's case passes on 7 and on 13 real nodes.

**Cost.** No message has changed. A node reads a peer's clock only once that peer has heard it, so a node that starts with a slow clock is overruled up to one round trip later. So is one whose round trips take over 4 s,
after each silence. If such a peer's heartbeats are also always over 4 s apart, its clock is never read.

**A second attack** found that this held, with links of 0.7 and 2.3 s, wrong clocks, restarts and pauses.

## Limits

A node counts as running for 4 s after its last heartbeat arrives, and that may have waited for 4 s. So two groups of wrong clocks that are less than 8 s apart can still add up.
A link that holds heartbeats back for longer, but never falls silent for 4 s, adds its delay to that: it cannot be told from a long one.

No wait can end that: until it has passed, a node that is off looks the same as one that runs, and f + 1 true clocks must be able to overrule the rest. `wrong_clocks_that_were_switched_off_a_moment_ago_have_no_say` is expected to fail.
