# Bug 4541: long queries fetched hundreds of rows for each that they used, and timed out together

**Found by** a run of [bug 4014](bug-4014-a-lost-height-failed-a-query.md)'s script, which asks a bridge five queries a second that each follow 150 rows of 500,000. Twice it ended without a verdict.

**How it showed.** The script waits 100 s for an answer, and a query may take 120 s. With a longer wait every query was answered, a third of them with 503.

**Cause.** A run that lacks a row is given 64 more, and eight for each that it has used, in case it is walking the map. A query that hops about was so given 100,000 rows or more for its 150, by calculation. Two hops into one fetched range count all rows between them as used, so in the test, which has no pages, it was 1.2 million. The bridge takes rows in on its one thread, which fell behind on a busy machine, and then all queries slowed each other.

Our first guess was the replicas' limit of 16 renewed heights. A profile showed the thread copying and sorting rows.

**Fix.** A guess now counts no more used rows than the square of what the last round gained. A walk gains all that it was given, and grows as before. A hop gains one row, and is given 72. Both clients have the rule.

| 300 queries, in turn, at a load of 110 to 180 | Failed | Median | Slowest | The bridge's CPU |
|---|---|---|---|---|
| Before | 116, 95 | 105 s, 98 s | 122 s, 123 s | 164 s, 161 s |
| After | 0, 0 | 17 s, 14 s | 29 s, 20 s | 103 s, 66 s |

150 round trips take 12 s.

| Other option, none built | Why not |
|---|---|
| Leave out one used row for each round | A hop that reads two rows would be as bad as before |
| Subtract the rows that were given in vain | A query of many scattered keys would get only 256 a round |

**Test.** `a_run_that_hops_about_a_map_is_given_few_rows_and_one_that_goes_through_it_ever_more`, and its twin in `query-rows.test.ts`.

**Cost.** A query of well over 200 hops could succeed by being given a whole map of up to about 150,000 rows. By calculation that now holds only for maps of about a tenth of that. It was never promised.
