# Bug 1520: a read through the bridge was older than its last read of another subnet

**Found by** the tester of moves and the bridge.

**How it showed.** Somebody paid from one subnet to another. The bridge read "received 10", and then, from a replica that had just begun to lag, "paid 9".

**Cause.** The fix of bug 834 noted the time of each verdict, and not that of each reading.

**Fix.** Both are noted.

**Test.** `a_read_is_no_older_than_the_last_read_of_another_subnet`.

**Cost, and what else was considered.** Reads that alternate between subnets each wait for a block, which on an idle subnet is up to 1.5 s. Narrowing the manual's "any answer" to verdicts would have cost nothing, and fixed nothing.
