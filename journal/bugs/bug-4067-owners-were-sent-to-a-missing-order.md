# Bug 4067: owners without a delegate were sent to an order that did not exist

**Found by** a tester.

**How it showed.** `tess pause` said that the key could do that only by an order, and no order could. So such owners could not ship a release that changes an answer handler to a busy cell.

**Cause.** The manager said so of every method.

**Fix.** An order can pause a cell, or end its pause. It names the cell as [a deletion](bug-4004-an-old-order-deleted-a-new-cell.md) does. For a method that has no task, the manager now says that it takes a delegate.

**Test.** `owners_without_a_delegate_pause_a_cell_by_an_order_and_are_sent_to_no_other`.

**Cost.** One kind of task. A lost order that is submitted again pauses its cell again, for a day at most. No order cancels an upgrade, since a late one could cancel another.
