# Bug 4283: calls just after a cell's upgrade were not kept

**Found by** a tester. For up to 10 s after a cell's first release that makes ids, the bridge kept none of its calls, so `resend` could not bring them back.

**Cause.** The bridge judged by the module in its cache. A verdict does not say which module gave it.

**Fix.** After calls that it has not kept, the bridge reads the cell's module, and keeps them if that makes ids. No answer waits for this. Reading before each answer would add a round trip to every call, and keeping every call would make every cell wait for its owner after a restore.

**Test.** `a_call_is_kept_though_its_cell_has_only_just_begun_to_make_ids`.

**Cost.** Up to ten reads a second for each cell that is being called and makes no ids.

**What is left.** Such a call is not kept if that one read fails, or the bridge stops before it.

## Kept until it is checked

The order is now the other way round. Every call is kept in the commit that ends it, and dropped once a read shows a module without ids. A failed read, a slow one or a crash leaves it kept. The test now kills the bridge as soon as it has answered.

Trying the read again was no fix: after a restore it shows the earlier module. [The decision](../unknown-pasts.md#what-it-costs) has the cost.
