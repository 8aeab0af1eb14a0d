# Bug 3261: a state grew old between a gateway's threads

**How it showed.** `a_node_or_a_gateway_whose_machine_was_suspended_serves_no_old_state` failed once. A gateway that woke after 20 s sent a subscriber the state from before its sleep. No release had this.

**Cause,** by reading. The main thread judges that a state is current, and hands it to [the connection's thread](../gateway-threads.md). That one works in bursts, so the state can lie between them for some milliseconds, and nothing judged it again.
The test stops the gateway just after a first update, when the feed's own first update is on its way. With one thread, judging and writing had been in the same burst.

**Fix.** A batch carries the time of its judgement, by the clock that goes on through a suspension. If it has waited for 2 s, its reads and updates become refusals, and clients ask again. Outcomes do not age, and pass.
Closing the connections instead would make a starved gateway pay for new handshakes.

**Test.** `states_that_waited_between_the_threads_through_a_suspension_are_refused`. The older test is unchanged, and meets this race only by chance.

**What is left** is as before: bytes that are already queued for a socket are like those in the network, and only the client's own check of a state's age covers them.
