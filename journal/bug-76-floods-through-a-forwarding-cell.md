# Bug 76: another tenant's calls used up a tenant's calls in flight, through a cell that forwards them

It was found in an attack on the fix for [bug 43](bug-43-another-tenants-flood.md).

**How it showed.** A rival sent 125 calls a block to a shop's cell, which forwarded each to a slower cell on another subnet. Of the shop's own users, 2 of 20 were served.

**Cause.** What that cell forwarded was a later step of the shop's own, which is never refused (rule Q3) and counted against the shop's quota. So the quota stopped the shop's clients, but not the rival.

**Fix.** A chain counts only against the tenant that began it (rule Q1). That tenant's first call stays unanswered while the chain lives, so its quota bounds the memory. A `send` begins a chain of the
cell's own, whoever asked for it. So in another tenant's chain it finds no room while the cell's own clients wait for that room (Q6). The queue that the forwarded calls made at the next cell is [bug 72](bug-72-forwarded-floods.md).

**Tests.** `another_tenants_calls_to_a_cell_that_forwards_them_do_not_use_up_its_calls_in_flight`, `chains_that_another_tenant_began_take_none_of_the_room_of_a_cell_that_forwards_them` and
`nor_do_the_sends_that_it_asks_for_keep_the_cells_own_clients_waiting`.

**Cost.** A cell's row is 4 bytes longer. A send for another tenant can be refused while the cell's reserve is unused.
