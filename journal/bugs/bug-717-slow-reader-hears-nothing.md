# Bug 717: a slow reader never heard of a call that ran

**Who found it.** The tester who recorded clients' requests, on real nodes.

**How it showed.** A client left its socket unread until its call's outcome had been pruned. It then got no outcome and no refusal, and the socket stayed open.

**Cause.** An outcome is proved only once the connection has room, and from the newest state. That proved the chunk absent, which tells a client nothing.

**Fix.** If the oldest chunk that a connection waits for is gone, the node closes the connection, as it does whenever it cannot prove an outcome. The client then sends the call again, and is told that its nonce is used.

**Test.** `a_connection_whose_outcome_was_pruned_while_it_did_not_read_is_closed` is no longer expected to fail.

**Cost.** One more look-up of a row for each proof of outcomes. It was not measured.
