# Bug 4088: calls to one paused cell filled a bridge

**Found by** a tester, once. After 4,096 of them, other cells of the subnet got 503.

**Cause.** Room was counted only for each subnet.

**Fix.** A subnet has twice the room, and a cell gets no more than it leaves free. A fixed share for each cell would only need a few more paused cells.

The same tester saw `report` time out on a thin link, with two million buyers. It now reads the contacts 20,000 at a time. That was not run at that size, and the orders are still one read.

**Test.** `cells_that_fill_up_leave_room_for_the_others_of_their_subnet`.

**Cost.** Up to twice as many open calls in memory.

**The test of what is left** is "open bug: all orders are asked for in one read…".
