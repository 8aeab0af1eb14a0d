# Bug 1380: a restored subnet 0 refused the proof of a subnet that was added since

**Found by** the second tester of the fixes for networks that change.

**How it showed.** Subnet 0 was restored from before an admission and an addition. Only the added subnet had the tenant, and subnet 0 took no order again.

**Cause.** Since the fix of bug 1260, a missed admission waits for a proof of the owners. Subnet 0 could check that proof only after a later order.

**Fix.** `introduce` may carry the next orders, up to the addition. The subnet checks their chain and signatures as it would to take them, carries none out, and accepts the keys that they add. We weighed letting the admission fail, and admitting the tenant afterwards. That leaves its number free meanwhile, and the orders in between would not find the tenant.

**Test.** `a_restored_first_subnet_takes_the_proof_of_a_subnet_that_was_added_since`. `only_the_governors_next_orders_vouch_for_a_subnet_that_is_not_listed` tries forged lists.

**Cost.** Those orders must fit in one call with the proof. The admission's own file still fails if it is submitted alone, so submit the newest order.
