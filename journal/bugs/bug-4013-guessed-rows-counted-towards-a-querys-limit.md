# Bug 4013: a query that needed 5 MB failed as "over 64 MiB"

**Found by** two testers, on maps of over 64 MiB. The same queries replied as calls.

**Cause.** A miss also fetches up to eight times the rows that the run has used, on a guess, and the limit counted all that had been fetched.

**Fix.** Only a run gives that verdict. It counts each row that it reads before its first guess, which are the rows that a call would read. So the verdict is a function of the state, and the kit gives it too.
A client that holds over 64 MiB drops every row and gap that the run did not need, and stops guessing at 80 MiB.

Two things were needed for progress, both found by working through 3,000 scattered rows. A guess could fill the room before the rows that were really lacking came, so short ranges go first, and the first miss always gets a page.
And each round would have guessed 80 MiB again, so after rows have been dropped only a walk is given more than it lacks.

**Tests.** `only_the_rows_that_a_query_needs_count_towards_its_limit`, and its twin in `queries.test.ts`.

**Cost.** Two bytes for each row held, and up to 80 MiB for a query in place of 64.

**Not chosen.** The range that a segment has `used` was already known, but it spans the rows between two reads, so it would have overcounted too.
