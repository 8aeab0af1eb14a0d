# Bug 1003: `barrier` replied while an earlier upgrade was still copying

The tester of the core found it on real processes.

**How it showed.** An owner called `barrier` after an upgrade that copies a map, got its reply, and read the old module. With no further call, the cell later ran the new one.

**Cause.** `barrier` relied on the manager's inbox being first in, first out. But a migration leaves the inbox, and is answered many blocks later.

**Fix (rule `migration.barrier`).** The barrier's duty to answer is kept in a row, with the first cell that is copying. When that upgrade is answered, however it ended, the barrier moves to the next such cell or replies.

`tess deploy` must look at an upgrade that is under way, to say that another module is being installed, and must deploy other cells meanwhile. So `barrier(true)` does not wait. `Manager::guard_reads` sends that, and `tess` reads the migration's row, as it did before.

| Considered | Why not |
|---|---|
| State the exception, as the tester proposed | It weakens a promise |
| Stop the manager's inbox behind the barrier | `cancel_upgrade` would wait for the upgrade that it cancels |
| Wait until the tenant has no migration | Later upgrades could keep it for ever |

**Test.** `a_barrier_waits_for_all_the_owners_earlier_upgrades_and_holds_up_no_cancellation`, in place of the test that was expected to fail.
The tester's script stops at the 504 that HTTP gives a call after 30 s. Its replacement sends the same bytes again.

**Cost.** A plain barrier takes as long as the copy, and that includes those of version 13's `tess`. It may also wait for a later upgrade of a cell with a higher number. At most 256 wait for a tenant.

**What is left.** The operator's `admit` can also be answered in a later block, when it asks another subnet. A barrier does not wait for that.
