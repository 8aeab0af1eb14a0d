# Bug 78: an endless chain stores past its tenant's quota for ever

This bug is open. The growth has been slowed from 6 GB a year to under 1 GiB in a century.

**How it showed.** A cell forwards to itself for ever, and stores 1,000 bytes in each step. Its tenant has a quota of 1 MiB, has spent its overdraft and is suspended. It still gains a row every 5 s.
That breaks promise P25. Chains that end can do the same, if they keep beginning on another subnet, where the tenant has room and is not suspended.

**Cause.** The fix of [bug 70](bug-70-chains-held-by-a-suspension.md), which renews the overdraft of a tenant whose steps are held (rule Q9).

**Why it stays.** Take any bound B on what a tenant may store past its quota, and a chain that stores B + 1 bytes and then replies. If a step fails, that is
[bug 3](bug-03-chains-cut-short.md). If it is held for good, its call is never answered, which is bug 70. If it runs, the bound is passed. We chose the slow growth, which an operator
can end by having the cell upgraded (docs/operations.md).

**What is fixed.** Each time that renewals have given a tenant 64 MiB, they come half as often. So its storage grows with the logarithm of time: by calculation, 420 MiB in the first year and 850 MiB in a century. It can no longer
fill a disk. The renewals quicken again as the tenant comes back towards its quota, by deleting or by being granted more.

**Cost.** It changes what a block does, and adds eight bytes to a tenant's usage. Nothing changes for the first 64 MiB, which take almost four days and are over 1 KiB for each call of a default quota. Chains that need more than that,
and whose owner and operator do nothing, are answered ever more slowly: a kilobyte takes about five minutes after a year. Halving sooner would have kept an honest backlog waiting for years, and P25 would be broken all the same.

**Tests.** In `suspension`, `renewals_of_the_overdraft_come_half_as_often_after_four_days_until_the_tenant_has_had_room` fails without the halving.
`an_endless_chain_stops_storing_once_the_overdraft_is_spent` and `chains_that_begin_on_another_subnet_stop_storing_once_the_overdraft_is_spent` are expected to fail.

**Independent attack.** The three cases are all that there are, so every rule has one of the three faults. But this page used to say that the promises contradict each other, and that is true only with a condition. Running the step breaks P25, and holding
it breaks X3 and X46. Failing it breaks no saved promise by itself, and is what rule Q5 first did: X43 is about calls in flight, not storage. It breaks P15 and P19 with Gatehouse as it is written, which bug 3 showed. A shop that set aside all its storage in
each chain's first step would escape, but every other tenant would again lose half of a deal. That is worse than this bug, so it is no fix. Nor is a limit on what one chain may store, since the second test's chains have two steps each.

Another reader checked the sums and the revised argument, and both hold. Deleting and storing again wins a tenant nothing, since it lowers the overdraft's base as far as it lowers the count of renewals. The second test's chains could be stopped
where they begin, if subnets told each other of spent overdrafts. That would leave the endless chain, so it would not close the bug.
