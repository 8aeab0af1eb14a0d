# Bug 1003: `barrier` replied while an earlier upgrade was still copying

The tester of the core found it on real processes.

**How it showed.** An owner called `barrier` after an upgrade that copies a map, got its reply, and read the old module. With no further call, the cell later ran the new one.

**Cause.** `barrier` relied on the manager's inbox being first in, first out. But a migration leaves the inbox, and is answered many blocks later.

**Fix (rule `migration.barrier`).** The barrier's duty to answer is kept in a row, with the first cell that is copying. When that upgrade is answered, however it ended, the barrier moves to the next such cell or replies.

`tess deploy` must look at an upgrade that is under way, to say that another module is being installed, and must deploy other cells meanwhile. So `barrier(true)` does not wait. `Manager::guard_reads_beside_upgrades` sends that, and `tess` reads the migration's row, as it did before.

| Considered | Why not |
|---|---|
| State the exception, as the tester proposed | It weakens a promise |
| Stop the manager's inbox behind the barrier | `cancel_upgrade` would wait for the upgrade that it cancels |
| Wait until the tenant has no migration | Later upgrades could keep it for ever |

**Test.** `a_barrier_waits_for_all_the_owners_earlier_upgrades_and_holds_up_no_cancellation`, in place of the test that was expected to fail.
The tester's script stops at the 504 that HTTP gives a call after 30 s. Its replacement sends the same bytes again.

**Cost.** A plain barrier takes as long as the copy, and that includes those of version 13's `tess`. It may also wait for a later upgrade of a cell with a higher number. At most 256 wait for a tenant.

## `admit`, and `guard_reads`

Version 14 left two cases. The operator's `admit` is also answered in a later block when it asks another subnet, and a barrier passed it. And `Manager::guard_reads` itself sent `barrier(true)`.

**Fix (rule `admit.barrier`).** The manager keeps such calls in one ordered row, with the barriers behind them. `guard_reads` now waits for upgrades, and the commands that read the migration's row ask by name not to.

| Considered | Why not |
|---|---|
| Wait without limit | One `admit` whose peer is down, or whose answer a restore lost, would stop every later `tess admit` on that subnet. So a barrier fails one that has asked for 20 s, which ends it just as surely |
| Always fail it | An operator who sends `admit` and `barrier` together would never admit anyone |
| Wait until the manager has no call in flight | Later calls could keep it for ever, and a lost one would |

**Tests.** `a_barrier_waits_for_an_admit_that_asks_another_subnet`, `a_barrier_ends_an_admit_that_has_long_had_no_answer` and `guarded_reads_show_an_earlier_upgrade_that_had_maps_to_copy`.

**Cost.** If the peer is down, a `tess admit` that comes within 20 s of such a call times out, and must be run again. At most 1,024 of these calls wait.
