# Bug 460: a newcomer that is ordered into a second seat keeps the number of the first

**How it showed.** We read it in `tess reshare`, and the outside check's run `seat4` then showed it at 11ffd0dc. The governors gave a newcomer seat 3, and all held the ceremony. Before activating it, they ordered the same
entry into seat 2. The second ceremony and the activation succeeded without a warning. The newcomer started as node 0.3, logged that it had no seat, and had not served 90 s later. The other three went on, and nothing was lost,
but the subnet had no member to spare.

**Cause.** `tess reshare` writes a newcomer's `identity.json`, with its seat, before the ceremony and only if there is none. The second time it takes its seat from the roster, and never compares the two.
So a first ceremony that fails is enough.

**Fix.** `tess reshare` renumbers the identity of a node that the order names as a newcomer. A plain refusal would have been shorter, but by then the guide has had `keys.json` deleted, so the only way on was new keys and a third order.
It does refuse if the node has been started, since the data folder then bears the old number, and the process may still be running under it.

**Test.** `a_newcomer_that_is_ordered_into_another_seat_takes_it` sees that refusal, and then the newcomer serving in its second seat.
