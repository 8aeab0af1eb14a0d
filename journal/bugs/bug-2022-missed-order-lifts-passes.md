# Bug 2022: a tenant's missed order lifted a later `tess passes require`

**Found by** the tester of the operator's tools.

**How it showed.** Subnet 1 missed an order to waive passes. The delegate required them on both subnets. Submitting the order again opened subnet 1 alone, without a word.

**Cause.** The guard of bug 1264 was only in the commands of the governors' delegate. It could not be copied, since subnets keep no tenant's orders to give each other.

**Fix.** [Dated orders](../dated-orders.md).

**Test.** `a_tenants_missed_order_lifts_no_later_demand_for_passes` and `a_subnet_that_takes_orders_late_ends_with_the_settings_of_one_that_took_them_at_once`.

**Cost.** One more row is written for each change of the policy.
