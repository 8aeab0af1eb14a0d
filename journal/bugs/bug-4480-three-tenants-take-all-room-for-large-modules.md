# Bug 4480: three tenants can take all room for large modules (open)

**Found by** reading, while [large modules](../large-modules.md) were designed. A fourth tenant's large module is then refused as over its quota, whatever that is.

**Cause.** Large modules stay compiled, so a subnet has a fixed room for them. A tenant may have two fifths of it, and no quota or setting changes that.

**Not tried.** A quota for each tenant, which the governors could keep from adding up to more than the room. It changes `Quotas`, and so every stored tenant. A smaller fixed share would only need more tenants.

**Test.** `three_tenants_leave_room_for_anothers_large_module` is expected to fail.
