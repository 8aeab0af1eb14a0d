# Bug 1621: a callback's overdraft for a popular subnet also served for a dead one

The tester of [bug 1760](bug-1760-callbacks-deadlock.md) suspected it from the code, and a test then showed it. It was not run on real processes.

**How it showed.** Callbacks sent first to a popular subnet and then to a dead one. They overdrew towards both, where they should have waited. Enough of that is [bug 1504](bug-1504-callbacks-overdraw-the-tenant.md) again.

**Cause.** Only the first shortage was judged, and the second run then needed no room anywhere.

**Fix (rule `waiting.sparing`).** The second run overdraws only towards the subnet that was judged. If it meets another shortage, that is judged too.

**Test.** `a_callback_that_may_overdraw_towards_a_popular_subnet_still_waits_for_a_dead_one`.

**Cost.** One more run for such a callback.

**What is left.** A third shortage is not judged, since each takes a run. So a callback that first lacks room towards two popular subnets, or over 8 places towards one, can still overdraw towards a dead one.

**The rest, fixed in version 15.** Each subnet has its own allowance, and a shortage towards one in trouble is judged however many runs came before ([the design](../overdrafts-that-slow-down.md)). The test is `a_callback_that_has_overdrawn_by_many_calls_still_waits_for_a_dead_subnet`.
