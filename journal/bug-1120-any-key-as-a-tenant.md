# Bug 1120: the delegate could admit any key under a tenant's number

**Found by** a reader of our own manual, which admitted it.

**How it showed.** Where a subnet lacked a tenant, the delegate could name its owner, whose cells then called as that tenant everywhere.

**Cause.** A subnet could not know that the number was in use elsewhere.

**Fix.** Subnet 0 gives out each number once, and every other admission needs a certified proof. See [the design](owners-across-subnets.md).

**Test.** `the_delegate_cannot_give_a_tenants_number_to_another_key_where_a_subnet_lacks_it` and `whatever_is_ordered_and_whenever_a_subnet_is_added_all_subnets_agree_on_who_may_do_what`.

**Cost.** No tenant is admitted while subnet 0 is down. A tenant that an earlier version admitted only elsewhere is safe once it has been admitted to subnet 0 too.
