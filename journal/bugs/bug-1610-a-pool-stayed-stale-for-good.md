# Bug 1610: a pool whose estimate was a minute ahead marked every read as stale for good

**Found by** the tester of the clients' fixes, by reading. It was shown on the model of a subnet, and not on real processes.

**How it showed.** Block time was 90 s ahead, and came right while the pool read nothing. Every later read was stale.

**Cause.** The fix of bug 463 never set an estimate back by over a minute, and the distance never shrinks.

**Fix.** It is set back once the chain has grown by a minute, over a minute of the local clock, with nothing fresh meanwhile. Leavers cannot make blocks, and in that time the pool asks every replica for the epoch.
Asking the machine's date was considered. That does not help when the subnet's own time has fallen behind.

**Test.** `a_pool_whose_estimate_is_minutes_ahead_believes_a_chain_that_has_grown_for_a_minute`.

**Cost.** Such reads are stale for that minute. Leavers who replay a minute of real blocks, while no member can be reached, are believed.
