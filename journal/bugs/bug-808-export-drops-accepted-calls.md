# Bug 808: an export dropped calls that were certified as accepted

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** Of 241 calls that were answered 200 or 202, the copy had 188.

**Cause.** The export looked for calls in flight and counted timers, but never looked at inboxes or at calls that wait for room.

**Fix.** `routing/src/rows/idle.rs` defines an idle cell, for deletion and exports alike. The export applies it to the rows at its cut, including the manager's and those of deleted cells that are draining.

**Test.** `a_cell_is_not_idle_for_an_export_while_accepted_calls_wait_in_its_inbox`, and on processes `an_export_is_refused_unless_it_has_all_the_calls_that_were_in_an_inbox`, where version 13 exported 33 rows of 200.

**Cost.** The export reads the index of all calls that wait on the subnet, since it is not ordered by tenant.

**Rejected.** The statement's `queued_messages` leaves out other tenants' calls, so it serves only to fail early.
