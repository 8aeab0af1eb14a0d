# Bug 1522: behind a gateway, the bridge denied a member that it had just answered as created

**Found by** the tester of moves and the bridge.

**How it showed.** A call made a family's member on another subnet, and the next read of it got 404, about once in 15 tries while the gateway's nearest replica began to lag.

**Cause.** A read caught up with earlier answers only once its cell had been found. The look-up went by the newest certificate, which is a gateway's word.

**Fix.** A look-up that finds nothing catches up with the earlier answers, on the id's subnet or for a name on all, and looks again. Reads, calls and `/methods` share that look-up.

**Test.** `a_cell_is_not_denied_by_a_state_from_before_the_last_verdict`.

**Cost, and what else was considered.** A 404 takes two look-ups, and may wait for a block. Catching up before every look-up would have made calls wait for it too, and fail on a subnet that is slow.
