# Bug 110: what was held or had waited never ran while its tenant's other cells were busy

An attack on the fix for [bug 70](bug-70-chains-held-by-a-suspension.md) found it.

**How it showed.** A tenant was suspended with an answer held for one cell, and then resumed. Clients kept ten of its other cells busier than the blocks had gas for, and the answer was not run for as long as they did.
Nor was a call that had waited for room (rule Q6) told `Busy`, and its client's next call, which needed no room, stayed behind it.

**Cause.** The cells with backlogs have their turns first (rule G2), and a block may end before they all have. Any other cell that got no turn has a backlog in the next block, but only if its work is in its inbox.
A cell whose work was held, or waited, was put behind the others again in every block.

**Fix.** Such a cell has its turn among those with backlogs. If its tenant has none, cells with calls that wait keep the order that they had.

**Tests.** `what_was_held_for_a_cell_runs_though_its_tenants_other_cells_stay_busy` and `a_call_that_has_waited_runs_though_its_tenants_other_cells_stay_busy` fail without the fix. The bug was not run on real processes.

**Cost.** It changes the order in which a block runs cells. No row changes.

**Independent attack.** Forty random stories of paced, waiting and held calls beside busy cells found no message out of order, lost or left behind, and no root that depended on what was in memory. The order within a cell is untouched.
But two narrower cases of the bug are **open**, each with a test that is expected to fail. Both are delays, and end when the load eases or changes its rhythm. No fix has been tried.

- If every block is used up by one message that has just come from another subnet, the tenant never has a backlog, and its calls that have waited stay behind that message
  (`and_so_does_one_whose_tenant_gets_a_whole_blocks_work_with_each_block`). They could go ahead of such messages, which become a backlog if they are left.
- While a pace is full of stuck chains, its one call of each block goes to the waiting cells in turn, and is lost if that block's lap does not reach the cell. Under a steady load the two rounds can keep out of step, as they did for
  7 of 36 mixes of cells (`and_so_do_paced_calls_whose_turns_fall_out_of_step_with_the_backlogs`). That cell could have its turn before the lap.
