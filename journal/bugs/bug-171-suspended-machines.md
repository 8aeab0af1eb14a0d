# Bug 171: a node whose machine had been suspended served states of any age

**How it showed.** A tester of the core found it, by stopping a real node for 20 s and taking those seconds off its monotonic clock, as Linux does in a suspension. The node woke cut off, and for 4.7 s served a state that was 20 to 25 s old.
No real machine was suspended.

**Cause.** Rule H5 counts a state's age on the monotonic clock. The wall clock's jump did not help, since the peers' last readings outvoted it.

**Fix.** A node counts on `CLOCK_BOOTTIME`, which goes on through a suspension, so that is now a pause like any other. So do a gateway, and the Rust client's timeouts and stale marks.

**Test.** `nor_does_a_node_or_a_gateway_whose_machine_was_suspended` fails without the fix, for the node and for the gateway.

**Cost.** A gateway and the Rust client read two clocks where they read one. The test needs `cc`.

**Independent attack.** A second tester reran the first case, which serves no old state now. The Rust client's reads of several pages still judged their age by the old clock, and 4 of 13 were not marked as stale. They now use the new one;
no test covers that, since the suspension must fall between two pages.

In a third tester's rerun no long read was wrongly called fresh, in only five imitated suspensions.

## A pause that stops the boot clock too

A hypervisor may do that. We played it in the simulator, and on no real machine: a node loses a minute and wakes cut off. It served its old state in both of these cases.

**If the wall clock is set when the machine wakes,** the node took that for a wrong jump, since its peers' readings are carried on by the clock that stood still. It cannot tell the two apart, but refusing is safe in both.
So after a jump ahead, a node counts the ages of states by its own clock until it has heard a quorum again (rule `time.doubt`). Heartbeats that waited out the pause look new, so the quorum must echo a moment 500 ms after the jump.
`a_node_whose_wall_clock_alone_shows_a_pause_serves_nothing_old` was seen to fail without that.

The cost is that a connected node whose clock jumps some 5 s or more ahead serves nobody for up to 2 s. An idle node may take a second to notice the jump, and serves meanwhile.

**If every clock hides the pause,** no limit on age can help. Take a node that is cut off, and is asked for a read a moment later. In one run its machine stood still for a minute in between, and it must refuse.
In the other it did not, and it serves, as it does between any two messages of a sound subnet. Its memory, clocks and inputs are the same in both.
Only a round trip to a quorum for every read would tell, and reads exist to do without one. A client that checks a header's time by its own clock is not misled.
That is now a stated assumption in SECURITY.md: such a node is one of the f for 5 s. Every client has a trusted time or [has asked for one](../time-call.md), so it marks that state. The node cannot answer a request for the time, since that takes a quorum.
`a_node_whose_clocks_all_hide_a_pause_cannot_prove_the_time` shows both halves, and replaces the test that was expected to fail. A client's own hidden pause is the same argument again, and lasts until it next asks: a minute in Rust.

**An independent reading.** The argument holds. A lease from the peers would be timed by the clocks that stood still. A broken connection or a waiting heartbeat shows only after the read that is already in the socket.
A counter that the hypervisor keeps running would help, but is then a clock that does not hide the pause. The test did not assert its first half, that the node still serves, and now does.
