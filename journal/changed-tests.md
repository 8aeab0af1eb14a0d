# Three tests that were changed after they failed

When a fault test fails, the system is presumed wrong. Three times the author changed the test instead, so someone who wrote neither
the test nor the change checked each. None hid a fault of the system, but one was looser than it had to be, for a wrong reason.

**Rule H6 was allowed 10% over its budget (bb7deef). Undone.** The reason given was the stubs of evicted nodes. We printed the
resident bytes, against a budget of 500,000. They were 499,640 when the hold lifted, 502,152 after the test's own `get`, and 499,416
after another. A read evicts first and loads afterwards, so the excess was that read's path, and stubs had no part in it. The read was
there to prompt an eviction, which the checkpoint has already made. It is gone, and the bound is the budget again. The test now also
demands that the hold begins, and that it lasts only while memory is over the budget.

**The test of empty and old disks waits for the client to reconnect (0638e59). Right, and narrowed.** A question for one replica fails
at once if the link is down, as it may be just after a restart. That says nothing of the node. The first reply is still the one
judged, and must be a refusal. The wait covered every time-out; it now covers only a link that is down.

**`bad-disks` looks for the damaged file's name (8376a9c). Right, and stricter.** Damage at the root is found on opening, and damage
below it on reading, and the two are reported in different words. The old drill knew only the second. The new phrases come only from
the reports of a damaged segment and of a damaged manifest, while the old one for manifests would have matched a damaged log too.
This one was checked by reading the code.
