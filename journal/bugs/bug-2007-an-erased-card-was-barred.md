# Bug 2007: a card that was never posted was barred for good

**Found by** the tester of the clients.

**How it showed.** After `forget`, a buyer tried three orders, which were posted without a card. She gave the card again, and was still refused.

**Cause.** Each decline counted against the card's fingerprint. Also, `enrol` noted the new card as the one that pays before `set_details` had stored it, so after a stop between the two, the old card's declines counted against the new one.

**Fix.** The cell cannot see an erasure, but it sees that the next details are sealed under another key. It then clears the counts of that buyer's cards, and counts no later decline of a charge under the old key. `set_details` alone changes which card pays.

**Not chosen:** clearing the count whenever a card is given, which would let one bad card hold seats 50 times. A call from `forget` would miss a key that is destroyed with `tess sealing`.

**Tests.** `declines_of_an_erased_card_do_not_bar_it`, and `a_change_of_card_that_stops_halfway_leaves_the_declines_with_the_old_one`.

**Cost.** An erasure clears true declines too. A card that version 14 barred so, and that was given again before the upgrade, needs one more `forget`.
