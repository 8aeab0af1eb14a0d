# Bug 2021: a recovery that a handover had ended began on a subnet that had missed it

**Found by** the tester of the operator's tools.

**How it showed.** Subnet 1 was down for the order. The owner handed over with all subnets up, and a later `tess width` began the recovery there, against the new owner.

**Cause.** Only `tess govern veto` told such a subnet of the order. A handover left no mark where there was no recovery.

**Fix.** Both now leave a stamp, and the order has [a date](../dated-orders.md). Since [bug 2161](bug-2161-late-handover.md), handovers are counted and not stamped.

**Test.** `a_missed_recovery_begins_after_neither_a_veto_nor_a_handover`.

**Cost.** A handover between the proposal and the submission of a recovery voids that too.
