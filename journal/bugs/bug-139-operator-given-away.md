# Bug 139: `tess admit 0` gave the whole network to a tenant

**How it showed.** A tester of the operator's tools found it. Subnets and nodes count from 0, but tenants from 1. After `tess admit 0 --owner KEY` that key was the operator, and took over another tenant. `operator.key` could not undo it.

**Cause.** Tenant 0 is the operator's own, and `admit` let its owner be changed like any other's.

**Fix.** The manager refuses another owner for tenant 0. Its name and quotas can still be changed.

**Test.** `the_operator_cannot_give_its_own_tenant_away` fails without the fix.

**Cost.** It changes what a block does. It was also the only way to change the operator's key, though no document offered it, and `tess` then refused the new key.

**Independent attack.** In a second tester's rerun `tess admit 0` was refused. With all of tenant 0's quotas at 0, the operator could still admit tenants under load.
