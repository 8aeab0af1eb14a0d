# Bug 171: a node whose machine had been suspended served states of any age

**How it showed.** A tester of the core found it, by stopping a real node for 20 s and taking those seconds off its monotonic clock, as Linux does in a suspension. The node woke cut off, and for 4.7 s served a state that was 20 to 25 s old.
No real machine was suspended.

**Cause.** Rule H5 counts a state's age on the monotonic clock. The wall clock's jump did not help, since the peers' last readings outvoted it.

**Fix.** A node counts on `CLOCK_BOOTTIME`, which goes on through a suspension, so that is now a pause like any other. So do a gateway, and the Rust client's timeouts and stale marks.

**Test.** `nor_does_a_node_or_a_gateway_whose_machine_was_suspended` fails without the fix, for the node and for the gateway.

**Cost.** A gateway and the Rust client read two clocks where they read one. The test needs `cc`.

**Independent attack.** A second tester reran the first case, which serves no old state now. The Rust client's reads of several pages still judged their age by the old clock, and 4 of 13 were not marked as stale. They now use the new one;
no test covers that, since the suspension must fall between two pages.

**Limits.** A hypervisor that pauses a machine may stop this clock too. That was not tried.

In a third tester's rerun no long read was wrongly called fresh, in only five imitated suspensions.
