# Bug 2233: shares from before a restore blocked an activation

**Found by** a test that was written for an untried suspicion.

**How it showed.** The members reshared for order 2, and the subnet was restored from before order 1. They reshared for a new order 1, and `tess govern activate` said that all four had yet to finish.

**Cause.** `tess_shares_epoch` is the highest epoch for which a node holds shares, and had to equal the order's number.

**Fix.** A node is ready if `tess_shares_held` names the result's membership.

**Options that were weighed, and not built.** Accepting any higher epoch would count a node that holds only the stale shares. Deleting shares at a restore could destroy keys that are still needed.

**Test.** `shares_for_an_order_that_a_restore_has_undone_block_no_activation`, which fails without the fix. It goes on through a restart and another resharing.

**Cost and what is left.** No cost. A release that is ordered while the stale shares remain was not tried.

## The status

`tess status` and the console still listed such nodes as unready, since they have no result to compare with. A node now reports `tess_shares_for` for each epoch that it has shares of, and both read that. The same test waits for the status.
