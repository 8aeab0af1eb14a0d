# Bug 269: liars of different times together stopped an honest node

**How it showed.** An independent attempt to break the fix of [bug 235](bug-235-another-chain-adopted.md) had f nodes offer a node that was behind snapshots with false dates, and then become sound again.
Later f others did the same. The node stopped, saying that its peers were on another chain, though never more than f had lied at once and no other chain existed.

**Cause.** A peer counted as being on another chain until its next offer, which a node that has caught up never asks for. And the offer's certificate was never checked.

**Fix.** An offer counts for one second. Before a node stops, it checks the certificate of each offer that it counts. So it takes f + 1 peers at one time, and a state that the subnet really certified.

**Test.** The simulator's `liars_of_different_times_do_not_add_up_to_stop_a_node`.
