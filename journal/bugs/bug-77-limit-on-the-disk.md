# Bug 77: a call that touched many rows failed once its tenant was large

**How it showed.** Once a tenant stored over 64 MiB, a call or a timer that made over a thousand reads and writes ran out of gas, every time. The same handler had worked the day
before, and docs/cells.md allows about 18,000 reads in a message.

**Cause.** The first fix of [bug 44](bug-44-unpaid-disk.md) gave the price of the disk a limit of its own, so that one message could not hold a block for seconds. So how a handler
ended depended on what its tenant stored.

**Fix.** The limit is gone, and no ending depends on the price (rule G10 of docs/routing.md). A message that costs more than a block's gas leaves a debt instead: its tenant's cells get no turn
until the tenant's assured gas has paid for it (rule G11). Strain alone would not do, since a strained tenant still runs in any block in which nobody else has work, and whoever calls next waits for that block.

**Tests.** In `unpaid`, `a_call_or_a_timer_that_touches_many_rows_still_runs_once_its_tenant_is_large` and `a_tenant_waits_until_it_has_paid_for_a_message_that_cost_more_than_a_block`.

**Changed test.** `the_price_of_the_disk_has_a_limit_of_its_own` demanded the failure at 1,001 reads. The first test above replaces it, makes the same two calls, and demands that both succeed.

**Cost.** It changes what a block does, and the row of usage has a new field. One message can again hold its block for as long as its reads take: about 1.5 s for 18,000 cold rows at 20 µs a read,
and about three times that in the largest tries ([bug 79](bug-79-one-message-waits-for-the-disk.md)). A tenant with the default quotas can so take at most a quarter of the time. Its owner's calls to its manager wait for the debt too, and so do other tenants' calls to it.

**Independent attack.** The manager took its turn among the tenant's cells, so a stranger who left a costly call with each of twenty kept the owner waiting for twenty debts. The manager now goes first once a debt
is paid (`an_owner_waits_for_one_debt_at_most_to_reach_its_manager`). It cannot be exempt from debts, since it runs cells' code. Deep paths held a block for over 5 s, which was bug 79.
