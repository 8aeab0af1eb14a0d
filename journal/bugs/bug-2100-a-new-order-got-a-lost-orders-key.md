# Bug 2100: a new order got a lost order's key

**Found by** the tester of the shop, on real processes. No release had it.

**How it showed.** After a restore of the subnet, a buyer who had returned a ticket bought it again for nothing. A good card got a bad card's three declines, and was barred.
One charge got two keys for its first refund. With `serve` left up, paid orders stayed pending, since the bridge had acknowledged their ids before. And a buyer who got another number was still charged twice.

**Cause.** The fix of [bug 2005](bug-2005-a-restore-charged-one-tap-twice.md) derived ids from an order's contents. Those are the same for a new tap, while the buyer's number and the time differ for a rerun. A key must belong to one signed call.

**Fix.** The derived ids are undone, so `Outbox::push` makes them, as in version 14.

**What was tried first.** `order` took 16 random bytes from the page. A charge's id was a hash of the signer and the arguments, stored by order, and a first refund's came from that.
A second map refused a used id, since one key can hold two accounts in turn, and could so get a second order for one payment. It never ran, because a module may have 262,144 bytes of code:

| Variant | Bytes of code |
|---|---|
| A hash for charges and another for refunds | 263,358 |
| A refund's id is the charge's, XOR the ticket | 262,978 |
| Also, both maps have the types of existing ones, in the wrong hope that they would share code | 263,368 |

That design is still the one to try, once the cell is smaller. A rerun under another buyer's number also has another reference, which its refunds would name, so that needs settling too.

**Test.** `an_order_with_another_card_does_not_get_the_id_of_one_that_a_restore_has_lost`.

**Cost.** Bug 2005 is open again. `report` shows its second charge.

**Since.** The salt was finished as the third attempt at bug 2005, and the test became `a_new_order_and_a_retried_refund_get_new_ids`.
