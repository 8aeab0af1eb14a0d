# Bug 1261: an added subnet had no earlier orders to give to a restored one

**Found by** the tester of the fixes for networks that change.

**How it showed.** The only founding subnet was restored from before an addition. It could take no further order, and a suspended tenant ran.

**Cause.** Since the fix of bug 751, a new subnet begins from the head of the chain, and so stored none of its orders.

**Fix.** `submit` shows an added subnet an older one's proof of the orders that it lacks, a page at a time, and it stores them without carrying them out. We first meant to rely on the chain of hashes. That does not cover signatures, so one governor could have stored copies that no subnet would take.

**Test.** `a_restored_subnet_gets_its_lost_orders_from_one_that_was_added_after_them`.

**Cost.** Each `submit` of the governors reads the orders that added subnets keep. If a copy is cut short, the next `submit` that is not a handover completes it.
