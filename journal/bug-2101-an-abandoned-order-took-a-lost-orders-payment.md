# Bug 2101: an abandoned order took a lost order's payment

**Found by** the tester of the shop, on real processes.

**How it showed.** A restore lost a paid order, and another buyer's got its reference. That one was never charged. Yet `forget` said that the provider had taken the money, and once abandoned, the order became paid and was refunded.

**Cause.** Both looked in the ledger by reference alone.

**Fix.** They use the comparison that settles unclear charges: reference, amount, currency and the entry's id. `abandon` keeps that id. The amount alone would not do, since most orders share a few.

**Test.** "an erased buyer's abandoned order does not take the payment of a lost order with its reference".

**Cost.** A row for each abandoned order, and two reads of it every 30 s. If the ledger gives no `entry`, or version 14 abandoned the order, a lost payment of the same amount still matches.
