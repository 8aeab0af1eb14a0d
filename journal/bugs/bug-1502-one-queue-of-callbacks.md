# Bug 1502: one callback that waited for a dead subnet stopped its cell's draws

A tester of the fix for [bug 777](bug-777-half-a-deal.md) found it on real processes.

**How it showed.** One answer from a neighbour was deferred for a subnet that was down. The cell's next request for randomness got no answer until that subnet was back.

**Cause.** A cell had one queue of deferred callbacks. Version 13's noted no sender, so every manager's answer was put behind it.

**Fix.** That of [bug 1501](bug-1501-callbacks-dropped.md), which has the options and the cost: callbacks wait in one queue for each sender.

**Test.** `a_callback_that_waits_for_a_subnet_holds_up_none_of_the_managers`.
