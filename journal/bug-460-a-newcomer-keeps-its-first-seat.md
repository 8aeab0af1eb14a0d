# Bug 460: a newcomer that is ordered into a second seat keeps the number of the first (open)

**How it showed.** We read it in `tess reshare`, and the outside check's run `seat4` then showed it at 11ffd0dc. The governors gave a newcomer seat 3, and all held the ceremony. Before activating it, they ordered the same
entry into seat 2. The second ceremony and the activation succeeded without a warning. The newcomer started as node 0.3, logged that it had no seat, and had not served 90 s later. The other three went on, and nothing was lost,
but the subnet had no member to spare.

**Cause.** `tess reshare` writes a newcomer's `identity.json`, with its seat, before the ceremony and only if there is none. The second time it takes its seat from the roster, and never compares the two.
So a first ceremony that fails is enough.

**Why it is open.** It takes a mistaken order, and `tess status` shows the missing node. The command should refuse before the ceremony, or renumber an identity that has never had a seat. Until then, have such a newcomer make new keys
for the second order. If that is too late, replace it again.

**Test.** `a_newcomer_that_is_ordered_into_another_seat_takes_it_or_is_refused` is expected to fail.
