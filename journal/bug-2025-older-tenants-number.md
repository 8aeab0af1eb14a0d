# Bug 2025: after an upgrade, subnet 0 gave an older tenant's number to another key

**Found by** the tester of the operator's tools. [Our design](owners-across-subnets.md) had admitted it.

**How it showed.** Version 13 admitted a tenant to subnet 1 only. After the upgrade the delegate, with the old `tess`, admitted another key under that number on subnet 0. That key's cell emptied the till.

**Cause.** Subnet 0 took every number that it had not given out for unused.

**Fix.** Rule `tenant.census`. The migration leaves a row on subnet 0, and no number is unused while that exists. The first request for one makes the manager ask each other subnet for its tenants, and reserve their numbers.
We weighed asking all subnets at every admission, which an order cannot wait for, and which would make each admission need every subnet for ever. Nor can the other subnets announce their tenants as they migrate, since subnet 0 may still run the old release.

**Test.** `after_an_upgrade_no_number_of_an_older_tenant_is_given_again`.

**Cost.** The first new tenant after the upgrade needs every subnet to run the new release, with working streams. An order that admits a tenant takes one more call.
