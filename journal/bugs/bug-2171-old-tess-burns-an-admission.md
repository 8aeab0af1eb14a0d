# Bug 2171: version 14's `tess` used up an order of admission

**Found by** the tester of the fix of [bug 2025](bug-2025-older-tenants-number.md).

**How it showed.** After the upgrade, the old `tess` submitted an order to admit a tenant. Both subnets took it, and neither admitted anybody.

**Cause.** Subnet 0 took no number for unused before the census, and only the new `tess` asked for that.

**Fix, test and cost** are those of [bug 2170](bug-2170-restored-registrar-takes-no-order.md). Refusing the order without using its number would not have done, since `tess` goes on to the other subnets, where it would fail for good.
