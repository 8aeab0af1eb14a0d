# Bug 795: a deleted cell was never freed

**Who found it.** The tester of cells.

**How it showed.** A handler for randomness sent 8 calls under a quota of 4, so it was deferred for good. Deleting the cell freed nothing, since a cell goes only once it has no message.

**Cause.** A deferred answer waited even when no room could ever suffice, and even in a deleted cell.

**Fix.** In both cases it no longer waits, but [overdraws](../late-sends.md).

**Tests.** `an_answer_that_needs_over_a_whole_quota_does_not_wait_for_it` and `a_deleted_cell_runs_its_deferred_answers_and_goes_once_they_are_answered`.

**Cost.** None beyond that of [bug 777](bug-777-half-a-deal.md).
