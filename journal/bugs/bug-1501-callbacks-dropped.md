# Bug 1501: one query during an outage dropped deferred callbacks

A tester of the fix for [bug 777](bug-777-half-a-deal.md) found it on real processes.

**How it showed.** A payer made 20,000 debits while a subnet was down, and each callback had a credit to send there. A client's query then followed them from the same bank. Only 18,384 credits were ever sent.

**Cause.** A deferred callback gave up its room, so only storage bounded their number. Any message that had to follow them released them all, into an overdraft that is far smaller. The rest failed.
Bugs [1502](bug-1502-one-queue-of-callbacks.md) and [1504](bug-1504-callbacks-overdraw-the-tenant.md) came from the same queue.

**Fix (rule `waiting.callbacks`).** Callbacks are no longer deferred. They wait where cells' calls have waited since [bug 706](bug-706-outage-fails-a-cells-call.md): in one queue for each sender, and holding their room.
So a cell has about a quota of them, and then starts nothing more towards that sender's subnet. Free turns end circles. One that holds up an awaited message has twice the quota, and past that goes on waiting.
Queues that version 13 deferred are emptied into the new ones.

| Considered | Why not |
|---|---|
| No bound for callbacks that were deferred | Each release would turn a quota of storage into a thousand times as many calls in flight, which count against nothing |
| Count deferred callbacks towards `quota.overdrawn` | One cell would stop its whole tenant, which is bug 1504 |
| Keep them deferred at the bound, with the held step behind them | A held step stops the cell's other deferrals and fails other tenants' calls. It also mends neither other bug |

**Test.** `callbacks_that_pile_up_in_an_outage_lose_no_send_and_stop_no_other_cell`.

The tester's script first requires that all 20,000 debits are made, and the query answered, during the outage. No fix can keep that, each pair's order and a bound on memory. Its replacement lets both finish afterwards, and demands the same 20,000 credits.

That replacement found a mistake in the first version of the fix. A lone callback counted itself among those behind it, so it seemed ready, was run, and waited again until the block's gas was gone.
`a_lone_callback_that_waits_for_a_popular_subnet_is_not_run_again_and_again` shows that, and the random stories of `outages` now watch each block's gas.
A test of the kit's, read meanwhile, showed that free turns would overdraw towards a subnet that had just failed. They now need a subnet that responds.

**Cost.** In an outage, a cell whose callbacks insist on sending there runs out of room towards their sender's subnet too, and that sender's later messages to it can wait until the outage ends. Waiting callbacks are indexed in memory, and no longer count as storage.

**What is left.** A deleted cell's callbacks, and those that need over a whole quota, overdraw at once, and can still fail at the bound. Timers keep to no reserve, so enough such cells can fill their tenant's room towards a healthy subnet, as in [bug 42](bug-42-stuck-chains.md).

**Revised.** This fix caused bugs [1760](bug-1760-callbacks-deadlock.md), [1761](bug-1761-upgrade-deadlocks-draws.md), [1762](bug-1762-callback-never-retried.md) and [1763](bug-1763-callbacks-take-every-share.md).

**The rest, fixed in version 15.** A deleted cell's callbacks, and those that need over a whole quota, now wait at the ceiling like any other ([the design](../overdrafts-that-slow-down.md)). In `a_deleted_cells_callbacks_lose_no_send`, 3,200 of 20,000 sends used to be lost.
