# Bug 2172: on older nodes, `tess admit` admitted a tenant and said that nothing had changed

**Found by** the tester of [dated orders](../dated-orders.md).

**How it showed.** The new `tess admit 1 --subnet 1 --modules 0`, on nodes of version 14, said "changed nothing". The tenant was there, without the limit.

**Cause.** Bringing a tenant to a further subnet takes several calls. Version 14 knows `admit`, but not the `set_quotas` that follows, so `limit_modules` was never sent.

**Fix.** `tess` first reads the version in the subnet's last certified block, and refuses an older one. The upgrade steps say which `tess` to use when.
Falling back to the old calls would be code only for old programs. Asking the members for their status is not certified, and waits for silent ones.

**Test.** The tester's script, on nodes of version 14. The project's tests have no such nodes. `only_an_older_subnet_is_refused_a_change` covers the comparison and its message, but not that `admit` asks before it changes anything.

**Cost.** One more read when a subnet gains a tenant. The new `tess admit` brings none to an older subnet, not even a new one.

Since version 16 the check is in the session, so every command that signs makes it, once for each subnet that it touches. It costs one read, which mostly runs beside the question for the newest height. A subnet that serves no read for 2 s passes, since one that lags must still take a suspension.
