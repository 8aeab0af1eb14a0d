# Bug 4242: a tenant had another digest after its import into a larger network

**Found by** a tester.

**How it showed.** The manual's check, which is to export the new tenant, gave another digest for a sound move.

**Cause.** The import gives the families to every subnet that has the tenant, and the digest counted any subnet that was not empty.

**Fix.** The digest covers only the subnets with cells. The import still compares each subnet of the file by itself.

**Test.** `a_tenant_has_the_same_digest_on_a_larger_network`.

**Cost.** An older file with a subnet that has no cell shows another digest than its export printed.
