# Bug 4088: calls to one paused cell filled a bridge

**Found by** a tester, once. After 4,096 of them, other cells of the subnet got 503.

**Cause.** Room was counted only for each subnet.

**Fix.** A subnet has twice the room, and a cell gets no more than it leaves free. A fixed share for each cell would only need a few more paused cells.

The same tester saw `report` time out on a thin link, with two million buyers. It now reads the contacts 20,000 at a time. That was not run at that size.

**Test.** `cells_that_fill_up_leave_room_for_the_others_of_their_subnet`.

**Cost.** Up to twice as many open calls in memory.

## The orders

They were still one read, and so were their ids, the cards that `deploy --replace-keys` looks at, and the fingerprints that `forget` does. All now come in parts. The parts are of different heights, which does no harm: the ledger is read before and after them, and no order is ever removed.

**Test.** "a large event's orders are read in parts…". The tests of the organiser's commands also passed once on real nodes with parts of one entry. Open charges and refunds are still one read each.
