# Bug 2024: a missed order or a racing admission left a subnet with an older family

**Found by** the tester of the operator's tools, as two leads from reading.

**How it showed.** Only in the tests below. A missed order overwrote a later `tess family`, or brought a deleted family back. And `tess family` left out a subnet that got the tenant after the command had looked.

**Cause.** The first is that of bug 2022. For the second, the command trusted its first list of subnets.

**Fix.** [Dated orders](../dated-orders.md). A deletion goes to every subnet that has the tenant, and succeeds where the family is absent, so that it is stamped there. After its change, `tess family` looks again at the other subnets,
through the streams, as `tess passes` does.

**Test.** `a_subnet_that_takes_orders_late_ends_with_the_settings_of_one_that_took_them_at_once`, and a step of `commands_see_past_an_old_state_of_the_second_subnet`.

**Cost.** While a subnet lacks the tenant, `tess family` needs the streams, so after a restore it follows `tess realign`.

**What is left.** The second look follows the stream of the tenant's first subnet. A copy that is on its way from another subnet can still arrive after it. `tess delete --family` now takes the same look, but a program that calls `set_family` itself must do so too.

**The test of what is left.** `a_family_that_is_deleted_during_an_admission_is_not_left_on_the_new_subnet` is expected to fail. It plays the deletion without that look on the executor, block by block. The copy from a third subnet has no test.

## Orders, and a third subnet

The second look now follows the stream of every subnet that was changed, since the admission may have asked any of them. `tess govern submit` takes it too, for a tenant's order to all subnets, and so any owner may now call `peer_height`.
That costs one call for each pair of a subnet that has the tenant and one that lacks it. `commands_see_past_an_old_state_of_the_second_subnet` has a step for the order. The third subnet still has no test.

Only a program that calls the managers itself can still miss the new subnet. Having that subnet read the settings again would not end it, since such a program can list the subnets before the arrival and change them after the second read.
