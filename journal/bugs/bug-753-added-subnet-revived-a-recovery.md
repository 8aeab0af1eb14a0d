# Bug 753: an added subnet revived a vetoed recovery and an old quota

**Found by** the tester of networks that change.

**How it showed.** After a veto and a cut to one cell, the new subnet had the recovery under way and allowed 100 cells.

**Cause.** It replayed the orders, and neither a veto nor `tess admit` is one.

**Fix.** Nothing is replayed. We first meant to copy a recovery with the tenant, but a copy could outlive a veto that came a moment after the proof. So a tenant that is being recovered is admitted to no further subnet. See [the design](../owners-across-subnets.md).

**Test.** `whatever_is_ordered_and_whenever_a_subnet_is_added_all_subnets_agree_on_who_may_do_what` and `an_added_subnet_has_the_present_governors_and_gets_a_tenant_as_it_is_now`.

**Cost.** Such an admission waits until the recovery has ended.
