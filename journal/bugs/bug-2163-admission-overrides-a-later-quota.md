# Bug 2163: an order that admits a tenant overrode a later quota

**Found by** the tester of [dated orders](../dated-orders.md).

**How it showed.** With no fault, an older order gave a tenant 100 cells after the delegate had set 1, and exited with 0.

**Cause.** The delegate's admission of a new tenant stamped nothing. And on a further subnet, the order looked for stamps before they had arrived with the tenant.

**Fix.** `tess admit` always calls `set_quotas`. An order admits first, and then takes the fields with later stamps from the source's terms, which the introduction now keeps.

**Options that were weighed, and not built.** If `admit` stamped every field of a new tenant, defaults that nobody had named would void the quotas of an order.

**Test.** `an_order_that_admits_a_tenant_overrides_no_later_quota`. It fails if either half of the fix is undone: the call of `set_quotas`, or admitting first.

**Cost and what is left.** One more call for each subnet that admits a new tenant, so `tess admit` needs upgraded nodes. A raw `admit` of a new tenant still stamps nothing.
