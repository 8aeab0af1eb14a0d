# Bug 76: another tenant's calls used up a tenant's calls in flight, through a cell that forwards them

It was found in an attack on the fix for [bug 43](bug-43-another-tenants-flood.md).

**How it showed.** A rival sent 125 calls a block to a shop's cell, which forwarded each to a slower cell on another subnet. Of the shop's own users, 2 of 20 were served.

**Cause.** What that cell forwarded was a later step of the shop's own, which is never refused (rule Q3) and counted against the shop's quota. So the quota stopped the shop's clients, but not the rival.

**Fix.** A chain counts only against the tenant that began it (rule Q1). That tenant's first call stays unanswered while the chain lives, so its quota bounds the memory. A `send` begins a chain of the
cell's own, whoever asked for it. A client's call that such a send overtakes gets the next free place (Q6). The queue that the forwarded calls made at the next cell is [bug 72](bug-72-forwarded-floods.md).

**Tests.** `another_tenants_calls_to_a_cell_that_forwards_them_do_not_use_up_its_calls_in_flight`, `chains_that_another_tenant_began_take_none_of_the_room_of_a_cell_that_forwards_them` and
`sends_for_another_tenant_do_not_keep_a_cells_own_clients_waiting`.

**Cost.** A cell's row is 4 bytes longer.

**Independent attack.** At first such a send found no room while any client waited, which failed handlers below the quota: [bug 105](bug-105-sends-refused-below-the-quota.md).
`forwards_that_version_6_counted_leave_every_quota_and_pace_whole` rewrites a cell's row, its tenant's usage and the ledger as version 6 left them, retired fields and all. They load, and the quotas come out right,
but it found a hole in [bug 72](bug-72-forwarded-floods.md)'s fix.
