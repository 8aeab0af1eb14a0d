# Bug 71: the first fixes for `busy` let a tenant pass its quota of calls in flight

The first fixes for [bug 39](bug-39-undeserved-busy.md) and [bug 42](bug-42-stuck-chains.md) made it.

**How it showed.** By reading the rules against promise P25, which lets only later steps overdraw that quota. In a rush, clients' calls could begin chains up to 2.75 times the quota. Beside stuck chains, each cell
could have a share on top of it.

**Cause.** A call that had been accepted could only run or be told `busy`. So to spare it a wrong answer, it had to be given room that was not there.

**Fix.** Such a call now waits (rule Q6), and the cells' shares are reserved inside the quota. No chain starts unless both counts are under their quotas (Q2) and the overdraft is under its bound (Q4).

**Tests.** `a_rush_does_not_overdraw_the_tenants_quota` and `cells_beside_one_whose_chains_are_stuck_do_not_overdraw_the_tenants_quota`.

**Cost.** A cell's share beside stuck chains is a quarter of what it was.

**Independent attack.** Every path that begins a chain was read, and each asks `has_room`. Calls that waited kept to a quota that was lowered and then raised under them
(`calls_that_wait_outlast_an_upgrade_and_a_lower_quota_and_go_on_with_a_higher_one`). Nothing was found.
