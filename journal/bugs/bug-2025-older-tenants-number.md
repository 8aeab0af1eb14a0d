# Bug 2025: after an upgrade, subnet 0 gave an older tenant's number to another key

**Found by** the tester of the operator's tools. [Our design](../owners-across-subnets.md) had admitted it.

**How it showed.** Version 13 admitted a tenant to subnet 1 only. After the upgrade the delegate, with the old `tess`, admitted another key under that number on subnet 0. That key's cell emptied the till.

**Cause.** Subnet 0 took every number that it had not given out for unused.

**Fix.** Rule `tenant.census`. The migration leaves a row on subnet 0, and the delegate gets no number while that exists. The first request for one makes the manager ask each other subnet for its tenants, and reserve their numbers.
We weighed asking all subnets at every admission, which an order cannot wait for, and which would make each admission need every subnet for ever. Nor can the other subnets announce their tenants as they migrate, since subnet 0 may still run the old release.

**Test.** `after_an_upgrade_no_number_of_an_older_tenant_is_given_again`.

**Cost.** The delegate's first new tenant after the upgrade needs every subnet to run the new release, with working streams.

**Left open.** At first the row held back orders too, which caused [bugs 2170](bug-2170-restored-registrar-takes-no-order.md) and [2171](bug-2171-old-tess-burns-an-admission.md). Until the census, an order that enough governors sign can therefore still give such a number to another key, if it is submitted without the checks that `tess` has made since version 14.
`before_the_census_no_order_gives_an_older_tenants_number_again` shows it, and is expected to fail.

**Since version 17,** [what was left is fixed](../orders-that-only-permit.md), and its test passes.
