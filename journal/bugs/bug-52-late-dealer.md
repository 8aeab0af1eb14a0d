# Bug 52: five of thirteen could leave the ceremony with the whole certifying key

**How it showed.** One of five cheats dealt last. It took the honest dealers' keys off its own, along a polynomial that is zero at the
eight honest places, and its accomplices signed receipts for shares that did not fit. The ceremony succeeded, and each of the five knew the
key that should take nine.

**Cause.** A dealer saw the others' commitments before it had to make its own.

**Fix.** A new round comes before the dealing. Each member *pledges* a hash of its two commitments, and deals only once it holds every
member's pledge. It gives a receipt only for a dealing that matches the pledge. So by the time that any honest commitment is shown, one honest
member holds a pledge from every dealer, and no transcript is sound without that member's receipt.

**Tests.** `five_of_thirteen_cannot_come_out_of_the_ceremony_with_the_whole_certifying_key`, with the control
`five_who_deal_last_what_they_have_pledged_do_not_hold_the_key`, and `nothing_is_dealt_until_every_member_has_pledged`.

**Changed tests.** The plotters speak the new round, and the test now demands that every honest member names the late dealer.
`a_dealer_that_shows_one_member_another_polynomial_stops_the_ceremony` accepted that the honest member was blamed, and now demands that the
dealer is. `a_member_that_withholds_a_receipt_is_named_and_its_share_is_not_published` lets the pledge through.

**Cost.** One more round, and new messages, so all participants need this release. A network that was founded earlier cannot be mended. A
dealer can still stop the ceremony once it has seen the key, and so bias a few of its bits.

**Independent attack.** Nothing was found. Five cheats who dealt what they had pledged, and put the cancelling commitment only into a transcript, were stopped by all eight honest members, who named its dealer. Random cheats failed too: see
[bug 65](bug-65-replayed-transcript.md). By reading, pledges that differ between members do not help a dealer, since its one transcript needs the receipt of the first honest
member to deal, who held its pledge before anything was shown.
