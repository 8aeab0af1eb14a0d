# Bug 892: a slower queue took turns back

**Found by** the tester of the box office.

**How it showed.** After `buyers_per_minute` was lowered, a buyer who had already bought was told to wait.

**Cause.** The new pace counted for all the time since the draw.

**Fix.** `amend` moves the time from which turns count, so that the queue stands at the same place under the new pace. A slower queue keeps no places beyond the last buyer, or it would not slow a crowd that comes after a quiet day.

**Test.** `a_slower_queue_takes_no_turn_back`.

**Cost, and what else was considered.** `draw` no longer tells when it was made, once the pace has changed. A second stored value would keep that, but every page and tool that computes turns would need it. Moving the time only for a slower pace would let everyone in at once when it was raised again.
