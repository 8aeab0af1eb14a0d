# Bug 1260: a replayed admission gave a tenant back to its retired key

**Found by** the tester of the fixes for networks that change.

**How it showed.** Subnet 0 was restored from before an admission and a handover. With a third subnet down, `tess width` replayed the admission, and the first key emptied a till on subnet 1.

**Cause.** A failed introduction was only a warning, on the theory that the admission would then fail. On subnet 0 it succeeds, since the number looks unused.

**Fix.** Subnet 0 is not sent a missed admission unless the owners were proven to it, or all subnets have shown that they lack the tenant. We weighed taking the proof of any subnet that answers. But that one may have missed the handover, and none gives a usable proof during a recovery.

**Test.** `a_restored_first_subnet_does_not_give_a_tenant_back_to_its_first_key`. Two older tests were mended too. `a_new_subnet_obeys_nobody_until_it_has_proof_of_the_present_governors` passed without the guard that it was for, and now asserts the guard's words. `Liar::pair` passed on reads of the directory, which gave the present height away, and now answers those too.

**Cost.** Later orders wait on subnet 0 until every subnet answers, they agree on the owners, and no recovery is under way. The delegate's own changes do not wait. An old order file that is submitted where no known subnet has the tenant still admits its first key.

**Why the rest stays.** A subnet 0 that was restored from before the admission has the very state in which it first took that order, and must have taken it. Only an expiry could tell the two apart, and a subnet that was down must be able to take any old order. `an_old_admission_gives_a_restored_registrar_no_retired_key` is expected to fail.

**Since version 18 the rest is fixed.** A restored subnet completes no admission until [it has been compared](../comparing-a-restored-subnet.md), and subnet 0 then takes a census before it gives out a number. The test that was expected to fail played a twin that was never told of its restore. `a_restored_registrar_gives_a_tenants_number_to_no_retired_key_and_no_stranger` replaces it.

**Since version 17,** [an order alone admits nobody](../orders-that-only-permit.md#what-stays). One governor can still complete it.
