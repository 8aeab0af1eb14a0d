# Bug 1034: 1,024 entries that a webhook kept failing stopped all later ones

**Found by** the tester of the clients. The provider answered 500 for one customer's 1,024 charges, and the next customer's was never posted.

**Cause.** A scan stopped at 1,024 entries, counting those that only waited for a retry.

**Fix.** Only attempts under way are bounded, and first attempts apart from repeats. See [the design](../outbox-attempts.md).

**Test:** `bridge::outboxes::entries_that_keep_failing_hold_up_no_later_one`.

**Cost.** A small record in memory for each failing entry, and a scan that takes 0.1 s longer for each thousand of them.
