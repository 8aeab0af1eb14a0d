# Bug 2161: an older handover voided a newer recovery

**Found by** the tester of [dated orders](../dated-orders.md).

**How it showed.** Subnet 1 missed both, and took them in their true order. Both submissions exited with 0, and only subnet 0 recovered the tenant.

**Cause.** A handover was stamped when the subnet took it, which may be long after the others did.

**Fix.** A recovery's date has the tenant's count of handovers, and the recovery yields to a higher count. A handover leaves no stamp.

**Options that were weighed, and not built.** Stamping a handover with the date of its own proposal would bring bug 2021 back for one that is proposed before the recovery and submitted after it.

**Test.** `a_handover_that_is_taken_late_voids_no_newer_recovery`. It fails if a handover is stamped again.

**Cost and what is left.** Four bytes in each date. A completed recovery resets the count, so a second one that was proposed before that may not yield to a handover after it. It still yields to a veto.
