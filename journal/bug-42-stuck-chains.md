# Bug 42: chains that waited for a slow subnet made a tenant `Busy` towards healthy ones

**How it showed.** Chains that went through a healthy subnet to one that was cut off used up the tenant's quota towards the healthy one, for all
its cells. Later steps towards the slow subnet did the same to every subnet, through rule Q4.

**Cause.** Both limits were the whole tenant's, and refused a cell that had no part in filling them.

**Fix.** Rule Q7. Each cell has a share, which is the tenant's quota divided by its cells. Q4 stops only cells that have overdrawn their share. And when the
quota towards a subnet that acknowledges its stream has been nearly full for 3 s, each cell may have its share in flight regardless.

The cells that make the stuck chains are still stopped, and that cannot be avoided. Where a chain will go is not known when it starts, its later steps
may not be refused (rule Q3), and memory must be bounded. So something that made such chains must be refused, and a cell is the least that the
platform can tell apart.

**Tests.** `starving_chains_through_a_healthy_subnet_leave_it_open_to_others`, `starving_later_steps_towards_a_slow_subnet_leave_the_others_alone` and
`later_steps_to_a_subnet_that_is_cut_off_leave_room_towards_the_others` fail without the fix and pass with it.

**A changed test.** The `starving` tests expected the bystander's call to return a count of 1. But in the first, the stuck chains have already added to that
counter, so no fix could have passed it. They now expect one more than the counter had. `Busy` still fails them.

**Cost.** It changes what a block does. A tenant can have about twice as many calls in flight as before. A bystander can still be told `Busy` in the first
3 s, or beyond its share.

**Independent attack.** Bystanders were served. But the cell that made the stuck chains was held back for all its callers, again and again: [bug 75](bug-75-held-back-by-stuck-chains.md).
With that fixed, the check from outside still saw 6 calls between healthy subnets told `busy`. The three that it lists came from one cell, which had sent 64 chains by way of the healthy subnet during the outage, against a quota of 20.
That breaks promise P18, so this bug is only partly fixed: `starving_chains_leave_the_healthy_subnet_open_even_to_the_cell_that_made_them` is expected to fail.
