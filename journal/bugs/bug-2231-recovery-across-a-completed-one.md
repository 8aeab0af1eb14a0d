# Bug 2231: a recovery that was proposed before another was completed ignores a later handover

**Found by** a test that was written for an untried suspicion.

**How it showed.** A tenant with one handover is being recovered, and the governors sign a second recovery. The first is completed, and the new owner hands the tenant over. The second is then submitted, and begins although it is older. This was shown in the execution tests, since it takes seven days.

**Cause.** A completed recovery resets the count of handovers that [the order's date](bug-2161-late-handover.md) is compared with.

**Fix.** Not fixed.

**Options that were weighed, and not built.** Keeping the count would leave a recovered tenant unable to hand over if its former owners had used all 1,000 handovers. Stamping the completion would void a newer recovery on a subnet that completes late, as in bug 2161. A separate count that is never reset should work, but must also travel with a tenant to a further subnet.

**Test.** `a_recovery_that_was_proposed_before_another_was_completed_yields_to_a_later_handover` is expected to fail.

**Cost and what is left.** The owners still have seven days in which to veto.

**Since version 17,** [what was left is fixed](../orders-that-only-permit.md), and its test passes.
