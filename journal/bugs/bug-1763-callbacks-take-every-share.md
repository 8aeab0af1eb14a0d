# Bug 1763: in an outage, two cells' callbacks stopped their tenant's local calls

A tester of the fix for [bug 1501](bug-1501-callbacks-dropped.md) found it on real processes.

**How it showed.** Two cells drew from timers, with callbacks that sent to a dead subnet. Within 25 s a third cell could not call itself.

**Cause.** Waiting callbacks keep their places, and timers keep to no reserve. So they filled the tenant's whole quota towards its own subnet.

**Fix (rule `waiting.parked`).** While a subnet is in trouble, a cell within its share may pass the tenant's quota by the places of other cells' waiting callbacks, up to the size of the reserve.
Making timers keep to the reserve once callbacks wait would come too late for a burst, which takes every place before the first callback runs.

**Test.** `callbacks_that_fill_their_tenants_quota_in_an_outage_leave_other_cells_all_of_it`. Its first form passed without the fix: each timer asked for ten places at once, so some stayed free.

**Cost.** In an outage a tenant can have a quarter more in flight.

**What is left.** The other cells have only their shares, where release 13 left them the whole quota. They also wait the 5 s that it takes to find the outage.

**The rest, fixed in version 15.** A callback that waits no longer counts against its tenant's quota at all, so the loan of a quarter and the 5 s are gone ([the design](../overdrafts-that-slow-down.md)).
The test now also demands the other cell's whole quota.
