# Bug 1981: after a move, the bridge gave a verdict that a restore had lost

**Found by** the tester of the clients, on real processes.

**How it showed.** A restore lost Bob's order, and his repeat rightly got 502. The tenant then moved, and the same repeat got 200, with the number of Di's order.

**Cause.** A former network's verdict counted as carried if its height was at most the export's. A restored chain uses heights again, and only its time gaps tell the two apart (bug 837).

**Fix.** An export has its chain's time gaps, and the import records them in the lineage, with one more from the export's time onwards. That last one covers a restore after the export. A verdict that is dated within a gap gets 502.

| Other option, none built | Why not |
|---|---|
| Store the 502 once it has been given | It misses a request that is first repeated after the move |
| The bridge keeps the gaps that it has seen | It may be stopped from before the restore until after the move |

**Test.** `a_verdict_that_a_restore_has_lost_stays_lost_through_two_moves`.

**Cost.** Exports have format 3, which version 14 refuses. Format 2 and the lineages of version 14 still open, but have no gaps.
A move adds up to 4 KiB to a lineage of at most 512 KiB, so a tenant can move at least 120 times, where it could 1,024 times.

## A move that version 14 exported

Its departure has no gaps, so it cannot show that any verdict survived, and each now gets 502. An import by version 15 added the last gap to such a file, so an empty list does not mark it. A missing first gap, from 1970, does.
That costs the verdicts of one day, for requests that are repeated across such a move. The test is `an_export_of_version_14_proves_no_verdict_and_no_store`.
