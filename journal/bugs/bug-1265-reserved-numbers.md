# Bug 1265: a failed admission kept its number, and two smaller faults

**Found by** the tester of the fixes for networks that change.

**How it showed.** After an order with a name that was too long, the number could go to no other subnet, and the error did not say why. `cancel-recovery` exited with 3 where a subnet only lacked the tenant. `tess status` said that a subnet which had yet to join had other owners.

**Cause.** Subnet 0 reserved the number without checking the name, and nothing read the reservation. The other two cases had been left out.

**Fix.** Subnet 0 checks the name first. `admit` and `submit` name a reservation that is in their way, before they send anything. A cancellation says that the tenant is absent, which is no failure. `status` says that the subnet has no governors yet.

**Test.** `a_failed_admission_takes_no_number_and_one_that_was_cut_short_is_named`. The words of `status` have none.

**Cost.** A reservation is still never freed, since its subnet may be using the proof at that moment. `tess suspend` still exits with 4 while a subnet has yet to join.
