# Bug 4077: a gateway sent old updates to a subscriber with a long interval

**Found by** a tester. With `everyMs: 2000`, proofs were up to 3.7 s old, and the watch went stale six times a minute.

**Cause.** The feed's heartbeat came just after each update had left, and then waited for the whole interval.

**Fix.** A proof that is over 1.6 s old when the interval ends is not sent. If the feed's next heartbeat is due within 0.4 s the subscriber waits for it, and is then in step. Otherwise the gateway reads a new proof.

**Test.** `a_subscriber_with_a_long_interval_gets_no_update_that_has_waited_for_all_of_it`.

**Cost.** An update can be 0.4 s late. Reading every time would have doubled the upstream load of each resting page, and waiting every time would have left gaps of 4 s.
