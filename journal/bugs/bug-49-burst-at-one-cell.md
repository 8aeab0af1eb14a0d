# Bug 49: one burst at a costly handler shut out the tenant's other cells for a minute

**How it showed.** 3,000 early calls, sent once to one node and released together, kept callers of the tenant's other cells waiting 58 s. A plain burst cost them 5 s.

**Cause.** What a call will cost is only guessed, so a burst can leave one cell with a minute's backlog. The scheduler still gave every cell its turn. But the limits on acceptance
(rules U2, U7, O4 and G5) were the whole tenant's, and refused the calls to all its cells.

**Fix.** Rule U8. A call that a limit of its tenant keeps out gets a second chance if its own cell is lightly loaded. Such calls are taken cheapest first, from a reserve of a quarter
of a block, of which each author has an equal part. Admission no longer refuses a congested tenant as a whole, but only the cells that the last block found loaded. Timers
reach lightly loaded cells too. With the half block that U2 always accepts, this is still less than a block runs, so liars cannot make a backlog grow with it.

**Tests.** `one_burst_at_a_costly_handler_does_not_shut_the_users_of_other_cells_out`, `nor_do_early_calls_that_are_released_at_once` and
`a_burst_at_one_cell_does_not_hold_up_the_timers_of_the_others` fail without the fix and pass with it. The longest wait is 640 ms.

**A changed control.** `the_search_finds_that_liars_can_congest_a_tenant` turns the limits on acceptance off, and expects liars to shut the tenant's callers out. With U8 they no
longer could, so its failpoint now turns that off at admission too. The test itself is unchanged.

**Cost.** It changes what a block does. A liar that spreads its calls over many cells gets a quarter more than its share. More calls are ordered only to be turned away.

**Limits.** The callers of the cell that was hit still wait for its backlog, and timers wait behind one that is due for that cell. Ending that needs each call to state its gas.

**Independent attack.** The reserve let a liar store early calls without limit. That is fixed: see [bug 14](bug-14-early-calls-use-up-shares.md). The changed control was tried from 16 more seeds, and found its strategy each time,
within six of its ten generations.
