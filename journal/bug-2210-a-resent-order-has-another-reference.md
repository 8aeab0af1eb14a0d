# Bug 2210: a resent order has another reference than its charge

**Found by** reading, during the fix of bug 2005. It is open.

**How it shows.** A restore loses an account and its paid order. The buyer joins again under another number, and the page resends the order, which is charged once.
Its refund names the new reference, so the provider rejects it, or takes it from a lost order that had that reference. `report` disagrees about both references.

**Cause.** A reference has the buyer's number, and a refund names its charge by nothing else.

**Tried.** Nothing was built. A refund should also carry its charge's id, which needs a conversion of the `refunds` outbox.

**Test.** `the_refund_of_an_order_that_ran_again_for_another_buyer_number_names_its_charge`, expected to fail.
