# Bug 1960: a suspension left a finite call unanswered

The tester of the core found it on real processes, in version 14.

**How it showed.** An answer handler sent ten calls with callbacks under a quota of four, and then forwarded. Its client got no verdict until the tenant was resumed, but only if another cell had an older callback waiting.

**Cause.** The tenant's one free turn went to the cell with the oldest message. Under a suspension a callback that holds up nobody may not use it, and it was not passed on.

**Fix.** That of [bug 1961](bug-1961-one-head-for-all-terms.md): the oldest message on each of the terms is offered a turn. Skipping the suspended callbacks would have taken a scan without bound, and missed an oldest call that the ceiling holds back.

**Cost.** A tenant can have a few free turns towards a subnet in one block, at different cells.

**Test.** `a_callback_that_may_not_use_a_free_turn_keeps_it_from_no_other`.
