# Bug 893: declines of one card barred another

**Found by** the tester of the box office.

**How it showed.** A buyer went back from a bad card to a good one, and was still refused.

**Cause.** Declines were counted by account, and only a card that had never been seen reset them.

**Fix.** They are counted by fingerprint. The cell notes from which order on each card pays, so a late decline counts against its own card.

**Test.** `declines_of_one_card_do_not_bar_an_earlier_one` and `a_late_decline_counts_against_the_card_that_was_charged`.

**Cost, and what else was considered.** One more row for each buyer. A fingerprint in the charge would have changed the body of open charges. An account of release 13 keeps its count until it next gives a card.
