# Bug 3040: late heartbeats made a state look younger than it was

**Found by** `one_clock_that_drifts_steps_and_sleeps_at_random_beside_f_dead_nodes_does_no_harm`, once a trial fix of [bug 190](bug-190-clocks-of-absent-nodes.md) had shifted the course of its seed 5.

**How it showed.** A node woke from a pause, cut off and with a wrong clock, and served a state that was 5.04 s old. The limit is 5 s.

**Cause.** The last heartbeats had waited 700 ms in its sockets. A reading takes half of the round trip for the way here, so all three were 350 ms early. The node went by them, and heard nothing more.

**Fix (rule `time.doubt`).** While a node goes by its peers' clocks, it counts ages by the latest time that its readings allow. Only freshness changes, and not the dates of blocks.
We did not make such a heartbeat a mere bound, as one of over a second is, since that would change the subnet's time on every slow link.

**Test.** That one, unchanged, and `a_node_that_goes_by_late_heartbeats_takes_no_state_for_younger_than_it_is`.

**Cost.** A node with a wrong clock stops serving half a round trip sooner. A liar can make that 500 ms.
