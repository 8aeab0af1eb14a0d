# Bug 4220: a bridge gave one tenant's verdict to another's request

**Found by** a tester, who started a bridge again in the same folder with `--tenant 2`.

**Cause.** A request's digest has its cell's name, which means another cell for another tenant. Only the check against other bridges compared tenants.

**Fix.** A repeat is also compared with the tenant of the cell that the first went to, which its kept answer or open call names. It gets 400, as any key does that is used for another request. Putting the tenant in the digest would have made every stored request look new.

**Test.** `a_bridge_that_is_started_for_another_tenant_gives_it_none_of_the_firsts_answers`.
