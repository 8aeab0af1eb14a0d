# Bug 3040: late heartbeats made a state look younger than it was

**Found by** `one_clock_that_drifts_steps_and_sleeps_at_random_beside_f_dead_nodes_does_no_harm`, once a trial fix of [bug 190](bug-190-clocks-of-absent-nodes.md) had shifted the course of its seed 5.

**How it showed.** A node woke from a pause, cut off and with a wrong clock, and served a state that was 5.04 s old. The limit is 5 s.

**Cause.** The last heartbeats had waited 700 ms in its sockets. A reading takes half of the round trip for the way here, so all three were 350 ms early. The node went by them, and heard nothing more.

**Fix (rule `time.doubt`).** While a node goes by its peers' clocks, it counts ages by the latest time that its readings allow. Only freshness changes, and not the dates of blocks.
We did not make such a heartbeat a mere bound, as one of over a second is, since that would change the subnet's time on every slow link.

**Test.** That one, unchanged, and `a_node_that_goes_by_late_heartbeats_takes_no_state_for_younger_than_it_is`.

**Cost.** A node with a wrong clock stops serving half a round trip sooner. A liar can make that 500 ms.

## Bug 3041: the 500 ms are too few

**Found by** an independent reader of that fix, with the clocks alone. It has not been seen on a node.

A heartbeat that has waited over a second only bounds its sender's clock. A node that has started with a slow clock takes the earliest time within the bounds, so it is early by the whole wait.

| Wait | Early by, with the first fix | With the second |
|---|---|---|
| 0.7 s | 0 | 0 |
| 1.5 s | 1 s | 0 |
| 3.9 s | 3.4 s | 0 |

**Fix.** The allowance is the distance to the latest time within the bounds, with no cap. A silent peer's allowance ends once the time has been agreed without it.

**Test.** `heartbeats_that_only_bound_the_clocks_make_no_state_younger_either` was seen to fail with the cap. The first fix's unit test was seen to fail with no allowance.

**Cost.** A liar can now keep a node with a wrong clock from serving, until that clock is set right. Such a node is one of the f in any case. A median of the latest times would avoid that, but needs its own stand-ins for missing peers.

**What no rule can see.** A clock that is slow by just as long as the heartbeats have waited looks like a true clock with a slow link outwards. That node goes by its own clock, and only the 5 s since the certificate came limit it. SECURITY.md says so.
