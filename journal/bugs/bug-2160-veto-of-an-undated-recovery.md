# Bug 2160: a veto did not hold against a missed recovery without a date

**Found by** the tester of [dated orders](../dated-orders.md).

**How it showed.** Subnet 1 missed a recovery that version 14 had proposed. The veto exited with 0, and `tess width` then began the recovery there.

**Cause.** Stamps had replaced bug 1264's guard, but an order without a date ignores stamps.

**Fix.** The guard is back. A veto keeps the order's hash, and `tess` names it to each subnet that is behind.

**Options that were weighed, and not built.** If any veto stopped every undated recovery, one veto would stop those for good.

**Test.** `a_missed_undated_order_does_not_revive_a_vetoed_recovery`. It fails if the veto does not keep the order's hash. The earlier test had missed this because its order silently got a date.

**Cost and what is left.** Two reads of each subnet for a veto. As in version 14, a handover does not stop an undated recovery on a subnet that has missed it.
