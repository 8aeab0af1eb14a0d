# Bug 1742: `tess admit` always failed on a subnet that had missed the addition of another

**Found by** the tester of the fixes for orders and backups.

**How it showed.** A subnet was restored from before another was added. Bringing a tenant to it failed with "no other subnet has certified that proof".

**Cause.** The proof came from the added subnet. As in [bug 1741](bug-1741-missed-orders-over-an-arrival.md), the missed orders were given only after the admission.

**Fix and cost.** Those of bug 1741: they are given first.

**Test.** `the_delegate_brings_a_tenant_from_a_subnet_whose_addition_was_missed`.
