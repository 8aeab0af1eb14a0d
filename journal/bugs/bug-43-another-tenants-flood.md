# Bug 43: one tenant's calls to another's cell shut out that tenant's users and its owner

**How it showed.** A tenant with the default quotas called one of the shop's cells from three subnets. The shop answered none of 50 calls to another cell,
and from 65,536 waiting messages its owner could not reach its manager.

**Cause.** Other tenants' calls always entered an inbox (rule S4), and counted towards limits that refuse only clients, at all of the victim's cells.

**Fix.** Rule I5. One other tenant has at most 32 places in a cell's inbox, and fewer if the cell's messages are costly. The rest of its messages wait in a
queue of its own, which counts towards none of the victim's limits. Its answers take the same way, so all that one cell sends to another keeps its
order. So even the flooded cell goes on serving its users. The tenant's limit on waiting messages also spares its manager.

**Tests.** `another_tenants_calls_to_one_cell_do_not_shut_the_users_of_all_cells_out`, `another_tenants_calls_do_not_keep_an_owner_from_its_manager` and
`another_tenants_calls_leave_the_cell_that_they_flood_open_to_its_own_users` fail without the fix and pass with it.

**Cost.** It changes what a block does. A message that has to queue is written to the state, even if it runs in the same block. While a cell's own callers
keep it busy, another tenant gets 32 messages through for each time round its inbox. A flood still runs on the victim's gas, so with it the simulator's users wait
520 ms in place of 160, and one that is spread over many cells takes each of them a turn.

**Independent attack.** The test described for [bug 40](bug-40-stream-windows.md) found nothing. Messages that version 5 left in an inbox can only make a tenant's count of places too low, never negative (read, not run).
But a flood that the called cell forwards still shuts its users out: [bug 76](bug-76-floods-through-a-forwarding-cell.md).
