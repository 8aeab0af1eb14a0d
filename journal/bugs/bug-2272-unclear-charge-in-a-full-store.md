# Bug 2272: in a full store, a charged order stayed pending

**Found by** the tester of the clients.

**How it showed.** A charge's answer was lost, the sale filled the quota, and the repeat got 400. The ledger had the charge, but `serve` never settled it.

**Cause.** `charged` had no room for its row in `unclear_charges`, the only list that `serve` reads.

**Fix.** The row takes its room from the reserve, once for each charge. Nothing else was tried.

**Test.** `a_full_store_lists_a_charge_that_has_no_verdict`.

**Cost.** About 70 bytes of the reserve for each such charge, until an order refills it.
