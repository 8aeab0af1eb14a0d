# Bug 442: a few calls slept through the end of a switch of release

**How it showed.** A switch pauses a subnet for under a second, but in `drill changes` a handful of 240,000 calls waited 2.5 to 2.9 s.

**Wrong guesses.** [We had blamed](../handover.md#figures) the pause after a refusal, and then the wait of a call that follows another. The record ruled that out, since the slowest calls had nonce 0. Nor had any node switched late.

**Cause.** We logged each late copy. All 19 had been sent to seven or more replicas, as one after another refused them or hung up, and had then found none connected.
The client waited for the answers of nobody with a patience that those copies had doubled up to three times: 1.05, 2.10 or 2.31 s.

**Fix.** A request that is with no replica waits only the usual patience. Waking such requests at each connection would be sooner still, but needs a list of them, and was not built.

**Test.** `a_call_that_every_replica_has_refused_and_dropped_goes_out_soon_after_they_are_back`.
