# Bug 1020: the bridge went on posting a deleted cell's outbox

**Found by** the tester of the clients. Three cards were charged 11 s after the bridge had itself answered 404 for their cell.

**Cause.** Deliveries retried by themselves, and only a scan that succeeded stopped them.

**Fix.** Only a scan begins an attempt, and one that has waited over a second reads its entry again. See [the design](../outbox-attempts.md).

**Test:** `bridge::outboxes::no_entry_is_posted_once_its_cell_has_been_deleted`.

**Cost.** A certified read for each post while there is a backlog. Nothing is posted while the cell cannot be read.
