# Bug 2023: `tess admit --subnet` copied a tenant from a subnet that had missed an order

**Found by** the tester of the operator's tools.

**How it showed.** Subnet 1 missed an order that cut a quota, or began a recovery. Subnet 2 then got the tenant with the old quota, or without the recovery, for good.

**Cause.** `tess` ranked the copies without regard to the governors' orders, and the nodes took any copy.

**Fix.** The nodes refuse such a copy, as in [bug 2020](bug-2020-admission-past-an-order.md). So that the command still succeeds, it first gives missed orders to the subnets that have the tenant.
A better ranking alone was not enough: the one copy that is suspended may be the one that is behind.

**Test.** `a_further_subnet_gets_no_copy_that_has_missed_an_order`.

**Cost.** A few more reads of each subnet for an admission.
