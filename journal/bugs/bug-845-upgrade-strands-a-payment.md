# Bug 845: an upgrade stranded a payment that the provider had taken

**Found by** the tester of moves and the bridge. An upgrade added `body` to the acknowledging method during a delivery. The card was charged, and the order stayed unpaid.

**Cause.** The parameters were chosen when the entry was first seen.

**Fix.** They are chosen for each try at telling the cell. See [the design](../outbox-attempts.md).

**Test:** `bridge::outboxes::the_cell_is_told_with_the_parameters_that_its_method_has_by_then`.

**Cost.** Nothing.
