# Bug 1741: a tenant came to a further subnet with withdrawn quotas and a lifted suspension

**Found by** the tester of the fixes for orders and backups.

**How it showed.** A subnet that lacked the tenant missed orders that raised its limits and suspended it. The delegate undid those, and ran `tess admit --subnet`. The tenant got 5,000 cells and a suspension there, in place of 7 and none.

**Cause.** The second fix of [bug 1381](bug-1381-admission-after-a-veto.md) dropped the step that gave the missed orders first. We thought that the nodes' new rule replaced it, but that covers only recoveries and `resume`.

**Fix.** The step is back. Widening the nodes' rule to every task would have left [bug 1742](bug-1742-admission-after-a-missed-addition.md), and let a subnet skip a suspension.

**Test.** `missed_orders_do_not_overwrite_a_tenant_that_the_delegate_brings`.

**Cost.** The admission is again refused while the subnet cannot take its missed orders. A program that calls the manager's `admit` itself must submit them first.
