# Bug 788: a deferred answer was overtaken

**Who found it.** The tester of cells.

**How it showed.** A cell asked its manager to create a member and then to delete it. The first answer's handler found no room and was deferred, so the cell heard "deleted" before "created", against P5.

**Cause.** Only messages that could themselves be deferred queued behind a deferred one. The others could not wait for room, because their callers hold room, which could deadlock.

**Fix.** A cell notes each sender from which it has a deferred answer, and all else from that sender follows it. A message that cannot wait is held, and that ends the wait of the answers before it, which then [overdraw](../late-sends.md).

**Tests.** `nothing_from_the_same_cell_overtakes_a_deferred_answer`, `another_tenants_call_follows_its_deferred_answer` and `answers_that_nobody_awaits_wait_for_room_in_order_and_hold_up_no_other_sender`.

**Cost.** One more row is written for each deferred answer.
