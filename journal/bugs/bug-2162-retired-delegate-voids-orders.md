# Bug 2162: a retired delegate voided orders from before its retirement

**Found by** the tester of [dated orders](../dated-orders.md).

**How it showed.** Subnet 1 missed a suspension and then the retirement. The retired key ran `tess resume`. `submit` exited with 0, and the tenant ran there. `tess passes waive` did the like.

**Cause.** The key is still the delegate when the subnet takes the suspension, so its stamp counts. `submit` excused every missed order that yielded.

**Fix.** Partly fixed. The commands for the governors' delegate, `tess passes` and `tess family` first ask all subnets, and refuse a key that one of them has retired. `submit` exits with 3 if a missed order yields to a change that only some subnets have.

**Options that were weighed, and not built.** A subnet could keep the tasks that it skipped, and do them at the retirement. But it cannot tell whether the change came before the others took the retirement, so it would undo rightful changes too.

**Test.** `a_retired_delegate_changes_nothing_on_a_subnet_that_has_missed_its_retirement`. `a_retired_delegates_own_call_voids_no_order_from_before_its_retirement` is expected to fail.

**Cost and what is left.** A silent subnet delays such a change by 3 s. A raw call or `tess delete --family` still voids the order, as does any command while only the subnet that is behind answers. The order must then be proposed again.

**Since version 17,** [what was left is fixed](../orders-that-only-permit.md), and its test passes.
