# Bug 46: keys that belonged to no user could hold every seat

**How it showed.** 63 new keys held a section of 500 seats, and could hold it again as each hold lapsed.

**Cause.** A section has no table of users, so it takes any key. Only the open shop required passes, and a liar could skip those ([bug 45](bug-45-liar-skips-passes.md)).

**Fix.** Laying out Gatehouse now requires passes, with no guests, before the first cell exists. The driver's users, buyers, bots and forgers send them. A table of two
million users in each of 8,000 sections was the alternative.

Four tests lift the requirement afterwards, so that their load stays what it was: the drill `hostile` and the lie `fill`, whose strangers must reach the shop's cells, and
the second shops of the drills `browsers` and `watchers`.

**Tests.** `keys_without_an_account_cannot_keep_every_seat_from_the_users` is unchanged, but the village that it opens now requires passes as the shop does, which the test kit
has learnt to do. `a_key_that_is_no_users_cannot_hold_a_seat_in_a_shop_that_has_been_laid_out` checks the real layout, on real nodes.

**Cost.** Every call of an on-sale carries a pass, so it takes 112 bytes more in its batch, and two checks of a signature wherever it took one. The driver signs a pass for
each user before the sale. Figures from before this fix are without passes. What it does to waits and cores has not been measured.

**Independent attack.** Read. It rests on [bug 45](bug-45-liar-skips-passes.md), whose page has the one finding.
A later attack ran early calls and calls in order with no pass, a self-made one and a lapsed one, before and after a call with a good pass. Only that one ran. A section refuses a hold from a cell, so another tenant is no way round.
