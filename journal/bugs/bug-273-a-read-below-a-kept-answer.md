# Bug 273: the bridge read a state below an answer that it had just repeated

**How it showed.** By reading. A bridge that was killed and started again answers a repeated idempotency key from its store. Its client had not seen that answer's height, so a replica that lagged
could then show the cell without the call, though a read is promised to be no older than any answer of the same run.

**Fix.** The client is told the height of each answer that comes from the store.

**Test.** `the_bridge_reads_no_state_below_an_answer_that_it_repeats_from_an_earlier_run` rewinds a subnet's only node, to have a replica that lags for certain.
