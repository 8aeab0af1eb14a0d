# Bug 1500: paced calls ran out of order, and the rest never ran

A tester of the fix for [bug 777](bug-777-half-a-deal.md) found it on real processes.

**How it showed.** Of 38 calls from another tenant's cell, with a deferred answer among them, the 34th was overtaken and never ran. Nor did any later message of that sender's, and the idle tenant used every block's gas.

**Cause.** A paced call that had to follow a deferred answer was moved to the held steps. When it had to wait again it got a new number, behind its sender's later calls. Held steps also passed their sender's waiting calls.

**Fix.** A message keeps one ticket whether it waits or is held, and a held step goes behind any lower one of its sender's. [Bug 706](bug-706-outage-fails-a-cells-call.md) needed the same, and brought it.
Since [bug 1501](bug-1501-callbacks-dropped.md), a callback waits in the very queue that the calls do, so this story moves nothing between queues. It has no cost of its own.

**Tests.** `paced_calls_keep_their_order_around_a_callback_that_waits`, which was written after the first fix, and so was not seen to fail. `a_cells_calls_keep_their_order_and_are_all_answered_whatever_they_wait_for` covers held steps.
