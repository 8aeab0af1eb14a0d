# Bug 4783: a bridge blamed upgrades for a query of too many rounds

**Found by** a tester, on real processes, as 4761.

**How it showed.** A bridge 160 ms from the nodes answered such a query with 503, "the cell keeps being upgraded; try again", where the manual promises 422.

**Cause.** A first error under 500 is tried again with a fresh description of the cell. If the first try had outlasted the timeout, that message replaced the error. Otherwise all 200 rounds ran twice.

**Fix.** Too many rounds is final, since the query ran the present module. Every other request gets its one fresh try however long the first took, so a single upgrade during a slow query is no 503 either.

**Test.** `a_bridge_says_that_a_query_has_too_many_rounds_though_they_outlast_its_timeout`.

**Cost.** A slow query that meets an upgrade can take twice its time.
