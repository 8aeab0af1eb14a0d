# Bug 835: a pending call became 502 for good, though it finished

**Found by** the tester of moves and the bridge. The callee's subnet was down for over 90 s. The key got 202, and then 502, even once the payee had the money.

**Cause.** Each send began afresh. Once the replicas had pruned the outcome `Accepted` they said `NonceUsed`, which the bridge took as final.

**Fix.** The open call's row records that it was accepted, before any 202 is given. No rejection then ends it, and it is asked for every 2 s. That alone would say 202 for ever of a call whose verdict came and was pruned while the bridge was stopped. So it ends as 502 once a certified state has shown the cell idle, and the replicas still have no verdict 15 s later.

**Test:** `bridge::calls::a_pending_call_outlasts_a_restart_and_the_replicas_memory_of_accepting_it`, which takes 100 s since the lifetime is a constant of the protocol.

**Cost.** A field in the store. A call whose verdict was missed stays 202 for as long as its cell is never seen idle.
