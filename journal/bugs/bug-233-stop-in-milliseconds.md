# Bug 233: a `stop_at` in milliseconds was taken in silence

**How it showed.** A tester gave two of four nodes their `stop_at` in milliseconds, which is some 57,000 years ahead. The other two stopped
on time, and the subnet had no quorum. No log line, status or metric showed a planned stop, so the operators could not have compared theirs.
For the first 5 s of a stop, `tess status` also began with "4 of 4 nodes serving".

**Cause.** The setting was checked only for being too soon.

**Fix.** The parser refuses more than ten digits, so the error has the file's line. A node logs its stop at each start, as a number and as a date, and again when it
has reached it. `tess_stop_at_seconds` has it, and `tess status` lists the nodes of each value. A node that has stopped is shown so, and does not count as serving.

We did not limit how far ahead a stop may be, such as to a year. That would depend on the machine's clock, and a stop that is wrong by an hour does the
same harm. Only comparing finds that one.

**Tests.** `a_stop_in_milliseconds_is_refused_with_its_line_and_its_cause`, `the_status_shows_whose_stops_differ_and_who_has_stopped` and, on real processes,
`a_planned_stop_shows_in_the_log_the_status_and_a_metric`.
