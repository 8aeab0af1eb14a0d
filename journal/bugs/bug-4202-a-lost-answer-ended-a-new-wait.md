# Bug 4202: an answer from the lost time made a deleted cell drop the answer to a new call

**Fixed.** Found by a tester, by reading on from [bug 4200](bug-4200-a-verdict-on-a-lost-call.md).

**The cause.** The old answer was taken off the cell's count, so the deleted cell seemed to await nothing, and was removed.

**The fix.** [Tickets](../tickets.md) drop the old answer before it reaches the cell.

**The test.** `an_answer_from_the_lost_time_does_not_end_a_deleted_cells_wait_for_a_new_one`.
