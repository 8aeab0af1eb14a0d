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
But it found the first two of the cases below.

## Turns that kept missing each other

**How it showed.** Under a load with a steady rhythm, a call that needed to wait no longer got no turn until the rhythm changed. The last three cases were found while the first two were being fixed.

| Case | Test |
|---|---|
| Every block was used up by one message that had just come from another subnet. The tenant never had a backlog, so its calls that had waited stayed behind that message. | `a_call_that_has_waited_runs_though_its_tenant_gets_a_whole_blocks_work_with_each_block` |
| A full pace's one call of each block (Q10) went from cell to cell with the blocks, and was lost if that block's lap did not reach the cell. | `paced_calls_run_though_their_turns_fall_out_of_step_with_the_backlogs` |
| Each answer moved that turn on too, so one answer in each block made it skip the same cell every time. | `paced_calls_run_beside_a_steady_trickle_of_answers` |
| A block looks at 1,024 of the cells whose calls wait, and the next went on to others whether or not those had run. | `a_call_runs_though_its_line_is_longer_than_a_block_looks_at` |
| Another tenant's waiting calls had their turn at certain values of the cell's `seq`, which stands still while its inbox's messages only join those that wait. | seed 13 of `no_rhythm_of_a_tenants_load_keeps_a_waiting_call_from_its_turn` |

**Cause.** The lap reaches every cell that has work in *every* block. These cells were offered a turn only in some blocks, chosen by a second rotation that did not know whether the turn had come.

**Fix.** The lap is the only rotation that decides who runs, and an offer stands until it has been taken (G2).

- A cell whose call need wait no longer is always in the lap. The exception for a tenant without backlogs is gone. A cell that finds its room taken does not move the lap's start, so cells still take turns at scarce room.
- A pace's one call is the one that has stood in its line longest, at any cell. That stays the same call until it has run, and needs no row.
- In a longer line than a block looks at, the next block begins at the first cell that was woken and did not run.
- A cell's row counts the messages that it has taken, and that count stands in for `seq`. It is 0 in an old row, and any value will do.

Running such cells before the lap was considered, and dropped: a rival's paced calls could then have used up every small block. As it is, no cell has more than its one turn in a lap, and the order of tenants is untouched.

**Tests.** Those above, and `cells_take_turns_at_room_that_no_answer_has_freed`, were seen to fail without the fix. The random stories vary the cells' numbers, the costs, the blocks' gas and where the load comes from, and bound each wait in blocks.
None of this was run on real processes.

**Cost.** It changes the order in which a block runs cells, and a cell's row grows by 4 bytes. While laps take several blocks, a full pace's one call goes on once in a lap at worst. The callers that wait take turns at it,
so a cell that has more of them gets more of it.

**A second tester, on real processes.** Beside 24 busy cells, version 7 ran neither a held answer nor a call that had waited within 30 s. Now the answer runs in 0.7 s, and the call is told `Busy` after 5 s. The later cases are shown only by tests.
