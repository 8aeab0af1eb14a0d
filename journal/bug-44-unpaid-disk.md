# Bug 44: reads from the disk were unpaid

**How it showed.** A tenant stored 200 MB on a node with a budget of 16 MiB, and looked keys up at random. One block made over 500,000 reads of the disk: 74 ns
for a unit of gas at 20 µs a read, against the 3 ns that docs/cells.md allows.

**Cause.** Gas paid for a read from memory. What a replica has in memory is its own affair, so the price cannot follow that.

**Fix.** The price follows what is in the state (rule G10 of docs/routing.md). A tenant that stores over 64 MiB pays for four reads of the disk at each
message, read and write, and for one more at each level past 24. A tenant that is assured a whole block is exempt, as Gatehouse is.

The price does not count towards the message's own gas. If it did, a lower assurance or another user's write could make an answer handler run out of gas, which
is [bug 3](bug-03-chains-cut-short.md) again. It has its own limit, of a thousand ordinary accesses, so that a first call or a timer cannot hold a block for seconds.

**Tests.** `unpaid::gas_pays_for_reads_from_the_disk`, which counts reads and so does not depend on the machine, and `the_price_of_the_disk_has_a_limit_of_its_own`.

**Cost.** Such a tenant's reads cost 70 times as much, so a block makes about 1,900 of them, and a first call or a timer that makes over a thousand is out of gas.

**What is left.** The exempt tenant is trusted, and so is the operator's count: eight busy tenants of 64 MiB fill the default budget. SECURITY.md says so, and
`gas_pays_for_reads_from_the_disk_by_a_tenant_that_is_assured_a_whole_block` is expected to fail. At this price a block would hold a few hundred of Gatehouse's calls, so ending the
exemption needs a record in the state of which cells were used lately, and a cache that follows it. That has not been tried.

**Independent attack.** The limit of a thousand accesses brought [bug 3](bug-03-chains-cut-short.md) back. An answer handler that made more, or a few very deep ones, ran out of gas
once the operator lowered `assured_gas` or the tenant passed 64 MiB, though it was within every limit when its chain began. Answers, and calls that follow them, now pay for the disk
but are not stopped for it (`a_lower_assurance_fails_no_later_step_however_many_rows_it_touches`). So such a handler can still hold one block for seconds, as any could before, and
its tenant is then passed over until it has paid. Lost money is worse than that. The full fix was not tried.

**The search for cheap gas.** Its control for large values stopped finding them, because its tenant now paid for the disk, which hid the missing charge. That tenant is now
assured a whole block, so it pays what it did before, and the least that any tenant can. The control itself is unchanged.
