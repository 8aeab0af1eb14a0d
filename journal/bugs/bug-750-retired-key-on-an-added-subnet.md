# Bug 750: an added subnet gave a tenant back to a retired key

**Found by** the tester of networks that change.

**How it showed.** A tenant was admitted by an order, and handed over. On a subnet added later the retired key owned it, and a cell there emptied the till on subnet 0.

**Cause.** The new subnet replayed the governors' orders, old admissions included, and none of the tenant's. An order for a quota was an admission too, and made the delegate the sole owner.

**Fix.** Nothing is replayed. The subnet begins without tenants, and takes one only with a proof of its present owners. A change of quotas is a task of its own, which admits nobody. `tess status` reports owners that differ. See [the design](../owners-across-subnets.md).

**Test.** `whatever_is_ordered_and_whenever_a_subnet_is_added_all_subnets_agree_on_who_may_do_what`, `an_added_subnet_has_the_present_governors_and_gets_a_tenant_as_it_is_now` and `owners_that_differ_are_reported_spread_no_further_and_can_be_mended`. We also let version 13 spoil a network, upgraded it, and found and mended the tenant as the manual says.

**Cost.** Each tenant must be admitted to a new subnet, and its memory and width stated. A retired key that already owns a tenant somewhere, and vetoes, can only be suspended there.
