# Bug 4014: a query that lost its height failed as `OverQuota`

**Found by** a tester, who killed the node that kept the height. It also happened under plain load.

**Cause.** The client dropped its rows, began again from the last miss alone, and went on counting towards 200 rounds.

**Fix.** Rounds are counted for each height, and a new try first fetches all the rows that the last had found, side by side. The count depends on the client's guesses and memory, so passing it is an error and no verdict.

**Tests.** `a_query_outlasts_lost_heights_and_a_gateway_that_refuses_or_holds_its_pages` and `a_query_of_too_many_rounds_has_no_verdict`, with twins in `queries.test.ts`.

**Cost.** A program that looked for that `OverQuota` now gets an error.
