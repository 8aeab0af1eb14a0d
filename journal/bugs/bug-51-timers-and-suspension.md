# Bug 51: a short suspension reordered timers

**How it showed.** A hundred timers were in a cell's inbox when its tenant was suspended, and the tenant was resumed a block later. Timers 24 to 99 ran before 0 to 23.

**Cause.** A timer that came up during a suspension was stored again, and later rejoined the inbox at its end, behind those that had not come up yet.

**Fix.** It is held, like the steps of [bug 3](bug-03-chains-cut-short.md), and a cell takes its held timers before its inbox (rules G9 and Q8 of docs/routing.md).

**Test.** `lost_work::timers_keep_their_order_through_a_short_suspension`.

**Cost.** A held timer does not count towards its tenant's storage, just as one in an inbox does not. It now counts once in its cell's `seq`, where it counted twice.

**Independent attack.** By reading, no way was found for a timer to overtake a held one: none is released during a suspension, and a cell takes its held timers before its inbox.
