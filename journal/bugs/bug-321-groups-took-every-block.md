# Bug 321: groups could keep a tenant's other cells from running

**How it showed.** We ran execution's older tests at width 8, with groups for any two cells. In two, a cell whose calls waited for room never had a turn. In two others, blocks with little gas ran no message at all.

**Cause.** A wide turn left an eighth of its gas for ordinary turns, but only as a part of the block's. A group's last message could overrun that, as could the price of making the groups.

**Fix.** The eighth is part of the wide turn, and is counted from when the groups are joined. The block keeps a part of the room for replies too. A turn with under 800,000 gas makes no groups.

**Cost.** A wide block can overrun its gas by two messages, where a narrow one does by one.

**Tests.** `what_groups_leave_to_the_block_runs_though_they_overrun_every_block` and `a_wide_subnet_runs_a_message_in_a_block_with_any_gas`.

Of the 296 older tests, 12 more failed at that width. Ten need a tenant to be congested, which their loads no longer do. One expects a call to be accepted in the block that suspends its tenant, and a wide tenant's
calls are taken after the operator's turn. One expects three cells to gain four or five places each, and they gained six, four and five.

That one is no unfairness. At both widths the three cells get new room in strict rotation, and it comes in steps of one place and two in turn. With groups, the first block starts three calls, one for each cell.
Without, it starts four, since a cell that has none may use the reserve. So the count begins one place earlier, and at another cell.
`cells_get_new_room_in_strict_rotation_at_any_width` demands the rotation itself.
