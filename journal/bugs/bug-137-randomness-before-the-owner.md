# Bug 137: requests for randomness kept an owner from its manager

**How it showed.** The tester who checked every promise found it, on real processes with no fault. Strangers kept 40 of a tenant's cells busy, and called 20 others that asked for randomness.
The owner's `deploy` took 53 and 65 s, most of that after the flood had ended. Without the requests it took 1 to 2.4 s.

**Cause.** `random()` is a call to the manager, and waited in the same inbox as the owner's calls. The manager has one turn in each round of its tenant's cells, and each of those could add as much as that turn took out.

**Fix.** Rule I5 already keeps one sender from filling an inbox. At a manager it now applies to the tenant's own cells too, so at most 32 requests are ahead of the owner, and the rest do not make the manager congested.

**Test.** `requests_for_randomness_do_not_keep_an_owner_from_its_manager` fails without the fix. It also checks that no request is lost.

**Cost.** It changes what a block does, and no format. A request that waits is written once more. Waiting requests no longer count towards the tenant's congestion; its quota of calls in flight bounds them.

**Independent attack.** A second tester reran the first cases, and the owner waited at most 0.4 s. But 27,600 requests that version 7 had left kept an owner out for over 200 s after the upgrade, since each made room for a new one.
Now none does while the inbox has over 256 messages, so requests also wait while an owner keeps that many calls queued. `a_backlog_of_requests_that_version_7_left_shrinks_though_more_are_queued` fails without that.

In a third tester's rerun, with 29,965 requests left from version 7, the owner was answered in 0.9 s.
