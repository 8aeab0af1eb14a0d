# Bugs 4820, 4821 and 4825: three ways past the rule for lost numbers

**Found** by a tester of [that rule](../numbers-after-a-restore.md), within half an hour of its landing.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 4820 | An order that was proposed between a restore and `realign` gave a lost cell's number to another, which ran its paid call | `tess` looked only at the rows that `realign` writes. The manager is closed meanwhile, but a proposal only reads | A suspicion counts too. One that is not yet certain is waited for, so that numbers still count upwards after a restart |
| 4821 | A cell had come back with its number and the wrong count. The manual said to delete it, which retired the number, so its paid calls could never run | Nothing could change a living cell's count | `create_at` of that very cell changes it, until the cell has run a message |
| 4825 | After an export and an import, the next cell took a lost number, and got a payment that was meant for the lost one | An export does not record a restore | `tess` takes numbers from names for every tenant that has moved |

| Other option | Why not |
|---|---|
| 4821: demand `--nth` beside `--number` | A wrong value would still have no remedy |
| 4821: let the owner take a retired number again | Calls never expire, so the deleted cell's would run twice |
| 4825: record the restore in the export | It would miss older exports, and the importing subnet's own restores would change the digest that an import is checked by |

**Tests.** `an_order_that_is_proposed_before_realign_takes_no_lost_number`, `a_cell_that_has_come_back_with_the_wrong_count_keeps_its_number`, and `a_tenant_that_has_moved_gives_no_lost_number_to_another_cell`.

**Cost.** A proposal can wait 15 s after a restart. New cells of a tenant that has moved have numbers of ten digits. Its manager still takes any number from a program, as that one's choice.
