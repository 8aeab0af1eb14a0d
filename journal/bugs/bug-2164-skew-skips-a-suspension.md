# Bug 2164: a subnet whose clocks were ahead skipped a suspension, with exit 0

**Found by** the tester of [dated orders](../dated-orders.md).

**How it showed.** Subnet 1 was 20 s ahead, and silent when a suspension was proposed just after a `tess resume`. With `--follow` it needed no outage.

**Cause.** The date for a silent subnet comes from another's clock, and `--follow` read only one subnet. A repeated `submit` excused any order that yielded.

**Fix.** Partly fixed. A proposal reads the time of every subnet. `submit` excuses an order that yields only if all subnets that answer have later stamps for the same settings.

**Options that were weighed, and not built.** A margin on the estimate would let an order undo the changes within that margin.

**Test.** `a_repeated_submission_fails_if_only_some_subnets_have_the_later_change`. `a_subnet_that_was_silent_and_ahead_at_the_proposal_skips_no_suspension` is expected to fail.

**Cost and what is left.** `--follow` waits 3 s for a silent subnet. One that was silent still skips the order within the clocks' difference. `submit` then exits with 3, and the order must be proposed again.

**Since version 17,** [what was left is fixed](../orders-that-only-permit.md), and its test passes.
