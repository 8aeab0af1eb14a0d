# Bug 4260: after `realign` had brought a tenant's owners, a lost order passed for carried out

**Fixed.** Found by the tester of [the comparison](../comparing-a-restored-subnet.md), which had caused it. No release had it.

**The cause.** `learn_owners` takes the peer's place in the chain of orders, and recorded no failure for the last one. So `tess govern submit` of a lost upgrade or deletion exited with 0, and did nothing.

**The fix.** If any order that it passes over was no handover, the chain records that as the last order's failure. `submit` then exits with 3, and both it and `realign` say to propose the tasks again.
Going on from the last handover instead would let later orders be submitted, but not earlier ones, so owners would need both procedures.

**The test.** `a_retired_key_manages_nothing_and_the_present_owner_gets_the_tenant_back`.

**The same tester's 4261** was in the manual. It had owners mend a tenant before it was resumed, which a suspension refuses. It also advised a suspension against a stolen key on a tenant's only subnet, which merely puts the race off.
