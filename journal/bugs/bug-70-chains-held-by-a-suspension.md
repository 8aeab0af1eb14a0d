# Bug 70: a suspension held other tenants' chains

This is fixed for every chain that ends.

**How it showed.** One tenant called another, which forwarded the call and was then suspended past its grace. The caller got no answer while the suspension lasted, and its call kept
its room. The same was true of the suspended tenant's own clients, and of a tenant that had spent its overdraft. The promise is that each call in flight still gets its one answer.

**Cause.** The fix of [bug 3](bug-03-chains-cut-short.md). Such a step used to fail, which answered the caller and lost what the earlier steps had taken. The fix held it instead, until the operator acted.

**Fix.** The callee has committed a first step, and only its own code can say whether the call then succeeds or is undone. So that code goes on running, slowly (rule Q9 of docs/routing.md).
Every 5 s, a tenant with held steps gets a new grace of 100,000,000, or 1 KiB more of overdraft. The state asks for a block at that time, so an idle subnet does it too.
The cells that have held steps take turns to run first after a renewal.
The tenant still starts nothing: it takes no calls, its timers wait, and its sends find no room.

**Tests.** In `suspension`: `another_tenants_chain_is_answered_while_a_suspension_lasts`, `a_suspended_tenants_own_calls_are_answered_on_an_idle_subnet` and
`a_spent_overdraft_does_not_hold_a_suspended_tenants_chains_for_ever`. `an_endless_chain_of_a_suspended_tenant_gets_under_a_50th_of_the_gas` bounds the price.

**Changed test.** `another_tenants_chain_is_answered_once_the_suspended_tenant_is_given_more_grace` waited 100 s before it gave the grace, by when the chain now has ended. It waits 2 s, and checks that the call is still held.

**Cost.** It changes what a block does, and the row of usage has a new field. A suspension without grace stops a tenant's code for 5 s, and not for good. An endless chain keeps a 60th of the subnet's
gas, and can take its tenant ever more slowly past its quota ([bug 78](bug-78-endless-chains-store-for-ever.md)). Answers are slow: a full quota of ordinary calls takes about a minute, and a step that stores 60 KB past the overdraft holds the next for five.

**What is left.** A chain that never ends is not answered, suspended or not. Before bug 3 was fixed, a suspension ended it. `a_suspension_frees_the_caller_of_an_endless_chain` is expected to fail.

No rule can end it without bringing bug 3 back. Suppose that a rule answers the caller after N steps. Take a cell that does the same for N + 1 steps, and then completes its deal or refunds it. Up to step N
the two cannot be told apart by running them, so the rule answers that caller too. If it also stops the chain, the cell keeps half of a deal. If it does not, the caller has been told an ending that the cell then contradicts.
Refusing the chain's further calls with a failure that its own code handles is no way out. An endless chain just asks again, as the one in the test does, and an honest one loses the call with which it undoes a step. We chose the wait over the loss.

**Independent attack.** The argument holds: a third ending, "unknown", would leave a calling cell unable to tell whether to undo its own step. The bound of a 60th did not hold. The price of the disk can take one step far past
its grace, and the excess was forgiven, so a suspended tenant with deep keys kept 22% of the subnet's gas. Such a step now puts off the next renewal in proportion, which also delays that tenant's callers, by up to
about five minutes a step (`the_disk_gives_a_suspended_tenants_endless_chain_at_most_a_50th_of_the_gas`). The growth past the quota had no test and no entry among the known issues. It is bug 78.

A second attack found that not every chain that ends was answered. Cells were woken in the order of their numbers, and one step can use a renewal up. So an endless chain in a cell with a low number took every renewal of the overdraft, and another tenant's call
through the next cell was never answered. Seven cells with costly steps did the same with the grace. Hence the turns, which cost four bytes of usage, and put one turn of such a tenant ahead of other tenants every 5 s.
`an_endless_chain_does_not_take_every_renewal_of_the_overdraft` and `a_few_busy_cells_do_not_take_every_renewal_of_the_grace` fail without them.

A third attack found that steps which had been released never ran while the tenant's other cells stayed busy: [bug 110](bug-110-held-work-starved.md).
