# Bug 4048: after four nodes paused, a crowd's looks fell ever further behind

**Found by** a tester. 10,000 looks a second at a map of 90 KB waited 36 ms. 50 s after a pause of 8 s, they waited 30 s.

**Cause.** That load is carried only because dozens of reads share each request. But each sharer was hedged by itself, each sharer's answer earned a repeat, and after 5 s a read was hedged without any budget.
The copies kept the queues long, so new reads were late, and were copied in turn.

**Fix.** A sharer has no timer but its deadline, and only the read that it joined is repeated and earns. A read that has waited 5 s queues for the budget, where equal reads become sharers of the newest. So an outage leaves one request for each set of ranges.

**Tests.** `a_crowd_that_shares_its_requests_shares_their_copies_too`, and `a_sharer_outlives_the_read_that_it_joined_and_gets_its_rejection`.

**Cost.** None to a plain call. A sharer now skips the updates of health and pace, and a request's record has grown by 8 bytes.

**Not chosen.** Hedges could have shared requests as first copies do. But each goes to the replica that its own user prefers, so one request would still have become twelve.
