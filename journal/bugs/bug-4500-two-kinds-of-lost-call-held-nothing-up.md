# Bug 4500: two kinds of lost call held nothing up

**Found by** a tester, who read the code. After a restore, new calls could take the nonces of these:

- A call whose method had the name of any outbox's acknowledgement, in any cell. Now it must also be to that outbox's cell, and have no `Idempotency-Key`. The test is `a_lost_call_is_no_acknowledgement_for_sharing_the_name_of_another_cells`.
- A call that ended as 424, whose first steps stand and may have pushed a charge. It is now kept like one that replied. The test is `a_lost_call_that_was_left_unfinished_holds_its_cell_too`.

**Cost.** A kept row for each such 424.
