# Bug 1381: an admission revived a vetoed recovery

**Found by** the second tester of the fixes for networks that change.

**How it showed.** A subnet that lacked the tenant missed the order for its recovery. After the veto, `tess admit` began the recovery there.

**Cause.** The command admitted the tenant first, and gave the missed orders afterwards. A veto reaches only subnets that have the tenant.

**Fix.** `tess admit` gives the missed orders before it brings a tenant from another subnet, so they find no tenant, as they would have in time. Carrying the vetoed hash in the introduction would change a stored row and the proof, and cover only the last veto.

**Test.** `an_admission_does_not_revive_a_vetoed_recovery`.

**Cost.** Such an admission is refused while the subnet cannot take its missed orders. A program that calls the manager's `admit` itself must submit them first, or the notice begins there, for its full seven days.

## The nodes now refuse it

The first fix missed direct calls. It also missed a restored subnet that took an admission and then the vetoed order, from `tess` itself. A missed `resume` lifted the arriving suspension in the same way.

A proof of a tenant now shows how many of the governors' orders its subnet had taken. Those orders begin no recovery of the tenant where it arrives, and do not lift the suspension that it came with. We also took the special step out of `tess admit`, [wrongly](bug-1741-missed-orders-over-an-arrival.md). It is back.

**Test.** `missed_orders_undo_neither_the_veto_nor_the_suspension_that_a_tenant_arrived_with`.

**Cost.** One more row in the proof, and one for a tenant that arrives ahead of its orders.
