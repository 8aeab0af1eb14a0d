# Bug 798: one tenant's deletions held up another's purge

**Who found it.** The tester of cells, on real processes.

**How it showed.** Beside another tenant's 2,000 deleted cells with timers, 87% of 60,000 rows were left after 45 s.

**Cause.** Turns went by cell, so a tenant had as many as it had deleted cells.

**Fix.** Turns go round the tenants, and each tenant's round its cells. A cell's store is freed before its timers, which can take long to find.

**Tests.** `one_tenants_deletions_do_not_hold_up_anothers`.

**Cost.** One more row for each tenant that has deleted cells.
