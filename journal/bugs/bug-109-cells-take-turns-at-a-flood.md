# Bug 109: a tenant's cells took turns at a flood, and made a queue without end

The fix for [bug 42](bug-42-stuck-chains.md) made it, and an attack on that fix found it. It brought back bugs [72](bug-72-forwarded-floods.md) and [108](bug-108-cheap-calls-widen-a-pace.md).

**How it showed.** One of a rival's cells widened a pace with cheap calls, and every 3 s another cell filled it with costly ones. After a minute, with no fault, 2,208 calls were queued at the shop's next cell, and a user of the shop
waited 49 s. Both were still growing. With one cell it was 239 calls and 5.6 s. No cheap calls were needed if the next cell ran only five calls a second.

**Cause.** Old forwards counted only against the cells that had begun them. So each fresh cell found a whole pace free, however long the queue was. The test with many cells had a next cell that was fast enough to keep up with that.

**Fix.** A pace leaves out at most 256 old forwards (rule Q10). It counts those that took room in it, and not the one that goes on in each block, and no cell counts for more than 256. So one cell's stuck chains still slow no other.
In the same attack the queue stayed under 540, and the user waited 7.4 s.

**Tests.** `cells_that_take_turns_at_a_flood_make_no_endless_queue` fails without the fix: its queue reaches 1,800, and now stops at 580. `one_cells_stuck_chains_never_fill_the_room_of_the_others` guards bug 42's fix.
The bug was not run on real processes.

**Cost.** It changes what a block does, and adds a map to the ledger and eight bytes to the rows of table 26. If several of a tenant's cells have about 290 stuck chains between them in one pace, its other cells are slowed too, as
before bug 42's fix (`hundreds_of_stuck_chains_of_many_cells_do_not_slow_other_forwards`, expected to fail). That is a delay which a tenant makes for itself, in an outage. This bug was one that it could make for another at any time.

**Limits.** Many cells can still make about twice the queue that one can. And as always, one call goes on in each block, so a next cell that runs fewer than that falls behind.
