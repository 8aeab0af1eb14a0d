# Bug 227: a timer that fell due while storage was full was lost

**How it showed.** A saved call set a timer to pay. The quota of storage was too low for 12 s, the timer failed, and only a line in the log remained. Reading found the same for a timer that met a full quota of calls in flight, as in
any outage of the subnet that it called, and for a handler of randomness that sent its prizes then.

**Cause.** Failing a handler is safe if somebody is told, and can try again. Nobody waits for these two.

**Fix (rule `timers.defer`).** The message is undone and heads a queue of its cell's, with a note of what it lacked. Blocks compare that note with the quotas, for 1,000 gas, and run the handler again only once it would fit.

- A timer's handler is not stopped at the quota, but checked at its end. Stopped at its first write too many, it would show only part of its need, and be retried for each further write.
- A timer now counts against storage until it runs, and not only until it is due. Otherwise a tenant could queue timers without bound behind one that never fits. It also lets a timer set its successor in a full store. The migration counts those that were due.
- Any ending that does not commit counts as giving up, once the handler has been told of no room, since `send().unwrap()` is a natural thing to write in a timer.
- A need can change with the store or the time, as when an auction is cancelled. So one cell of the tenant's is retried every 5 s anyway.

| Considered, and not built | Why not |
|---|---|
| Retry in every block | Eight timers of 20,000,000 gas would fill every block |
| Put the timer back with a later time | The cell's other timers would overtake it (P23) |
| Stop the tenant's table of timers at it | One cell would hold up all of the tenant's others, also those that free storage |
| Let timers use the overdraft (Q5) | That only moves the limit, and takes what is kept for chains under way |
| Queue them with clients' calls (Q6) | That index is in memory, and only storage bounds timers |
| Defer every answer handler that ends as busy | Later calls from the same cell would have to wait behind it (I1). Those hold room, so circles could deadlock |

**Tests.** Execution's `deferred::`, whose twin reloads before each block. With 200 cells whose timers take 1,000,000 gas each, a block spends under 100,000 gas while they wait.

**What remains.** A timer that would free storage waits behind one of the same cell that needs some, as P23 demands. One that needs more than a whole quota waits until that is raised or the cell is upgraded.
A request for randomness that a caller waits for is not deferred, and may overtake one that is. An answer handler that ends as busy still fails.
