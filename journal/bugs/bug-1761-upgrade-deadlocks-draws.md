# Bug 1761: the upgrade from release 13 deadlocked a tenant with many deferred draws

A tester of the fix for [bug 1501](bug-1501-callbacks-dropped.md) found it on real processes.

**How it showed.** Release 13 had deferred 14,000 draws' callbacks, under a quota of 200. After the upgrade a few hundred ran, and the tenant then stood still.

**Cause.** The whole old queue was moved to the waiting calls, where each took a place. [Bug 1760](bug-1760-callbacks-deadlock.md) followed.

**Fix.** An old queue works as it did until it is empty. A callback that lacks room goes back to its head, and the managers' new callbacks join its end. None holds room. The fix of 1760 alone would have stopped the tenant until all had run.

**Test.** `draws_that_version_13_deferred_take_no_room_and_run_in_order`.

**What is left.** A held step, or a manager's answer that somebody awaits, must not overtake the queue, and still moves all of it. It then drains by `waiting.parked`, but the tenant may start no chain meanwhile, nor until any outage has ended.

**The rest, fixed in version 15.** The moved callbacks count only against their own cell ([the design](../overdrafts-that-slow-down.md)). The test is `draws_that_version_13_deferred_stop_no_other_cell_when_a_client_awaits_one_more`.
