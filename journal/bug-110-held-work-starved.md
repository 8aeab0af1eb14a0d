# Bug 110: what was held or had waited never ran while its tenant's other cells were busy

An attack on the fix for [bug 70](bug-70-chains-held-by-a-suspension.md) found it.

**How it showed.** A tenant was suspended with an answer held for one cell, and then resumed. Clients kept ten of its other cells busier than the blocks had gas for, and the answer was not run for as long as they did.
Nor was a call that had waited for room (rule Q6) told `Busy`, and its client's next call, which needed no room, stayed behind it.

**Cause.** The cells with backlogs have their turns first (rule G2), and a block may end before they all have. Any other cell that got no turn has a backlog in the next block, but only if its work is in its inbox.
A cell whose work was held, or waited, was put behind the others again in every block.

**Fix.** Such a cell has its turn among those with backlogs. If its tenant has none, cells with calls that wait keep the order that they had.

**Tests.** `what_was_held_for_a_cell_runs_though_its_tenants_other_cells_stay_busy` and `a_call_that_has_waited_runs_though_its_tenants_other_cells_stay_busy` fail without the fix. The bug was not run on real processes.

**Cost.** It changes the order in which a block runs cells. No row changes.
