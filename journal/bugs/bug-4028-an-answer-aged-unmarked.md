# Bug 4028: a slow query, or an answer that was held up, was not marked as stale

**Found by** two testers. A query of 4 s, and a read whose link froze for 8 s, were given as fresh.

**Cause.** Age was judged as of when the read was made. Long reads and queries added limits of 5 s of their own.

**Fix.** Every answer is judged once more as it is handed over, and those limits are gone. A query that has aged runs again at the newest height if its cell has not changed. Whether to hedge is still judged as of the making, since more copies would not help a slow link.

**A wrong guess.** We first judged by the usual estimate. But that is far ahead after an answer about the time that had to wait out an outage, and the first read afterwards was marked.
`the_latest_time_is_close_to_the_true_one_after_an_outage_and_a_late_answer` showed it. The second judgement uses only time that has surely passed.

**Tests.** `an_answer_that_has_aged_on_its_way_is_marked_as_stale`, `a_slow_query_is_stale_if_its_cell_has_changed_and_is_otherwise_of_a_newer_height`, and their twins in `queries.test.ts`.

**Cost.** One comparison for each read. A read of a busy cell that takes over 2 s is marked, where it had 5.
