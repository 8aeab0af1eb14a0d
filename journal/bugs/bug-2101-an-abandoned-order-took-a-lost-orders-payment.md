# Bug 2101: an abandoned order took a lost order's payment

**Found by** the tester of the shop, on real processes.

**How it showed.** A restore lost a paid order, and another buyer's got its reference. That one was never charged. Yet `forget` said that the provider had taken the money, and once abandoned, the order became paid and was refunded.

**Cause.** Both looked in the ledger by reference alone.

**Fix.** They use the comparison that settles unclear charges: reference, amount, currency and the entry's id. `abandon` keeps that id. The amount alone would not do, since most orders share a few.

**Test.** "an erased buyer's abandoned order does not take the payment of a lost order with its reference".

**Cost.** A row for each abandoned order, and two reads of it every 30 s. If the ledger gives no `entry`, or version 14 abandoned the order, a lost payment of the same amount still matches.

## The remainder

**Fix.** A new order's [reference is never used twice](bug-2210-a-resent-order-has-another-reference.md), so it is enough by itself. A numbered reference alone settles nothing: the charge stays open, `report` lists it as in doubt, and `forget` waits.
If such an order was abandoned, the payment is listed as one that only the provider has. `report` had the same fault, since it took a lost order's payment for that of a pending order with its numbers. It now goes by `entry` too.

**Tests.** `an_order_with_a_lost_ones_numbers_has_another_reference`, "a numbered reference alone settles no charge", and "a charge belongs to the order with its entry, whatever their numbers".
