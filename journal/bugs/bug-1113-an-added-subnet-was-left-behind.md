# Bug 1113: `tess up` upgraded the founding subnets, and left an added one behind

**How it showed.** A lead of the tester of the operator's tools. The added subnet stayed on version 13, which cannot link to 14.

**Cause.** The manual says to upgrade such a network by an order, but `tess up` knew only the subnets of its network file.

**Fix.** If a key folder shows an added subnet, `tess up` refuses before it sets a stop. It still takes over folders that were stopped by hand, and finishes an order.

**Test.** `local::the_founding_subnets_are_not_stopped_and_upgraded_without_an_added_one`.

**Cost.** A local network whose added subnet is gone for good must be upgraded by hand.
