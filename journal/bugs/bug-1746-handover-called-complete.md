# Bug 1746: a handover was called complete though the retired key had a subnet

**Found by** the tester of the fixes for orders and backups.

**How it showed.** While `submit` waited after a handover, an order brought the tenant to a further subnet with an older proof. The retired key gave an order there before the next look. The command exited with 0, and that key stayed an owner.

**Cause.** The wait of [bug 1120](bug-1120-any-key-as-a-tenant.md) took a count of orders for this order.

**Fix.** A subnet that turns up during the wait must show the handover's hash. If it is further on, it must have the owners of a subnet that is known to have taken it, since the new owners may give orders meanwhile. Otherwise the command fails and names it.

Such a subnet also starts the 30 s again. The retired key could have had itself certified there, and then have submitted the handover itself, all between two looks.

**Test.** `a_handover_fails_if_the_retired_key_uses_its_number_on_a_further_subnet`. It shares its steps with the test of bug 1120, which now brings the tenant once the wait has begun, and asserts what it did before.

**Cost.** A second wait, in that rare case. The command now tells the truth, but the retired key can still win this race. It takes an admission by order within 30 s of the handover. "When owners differ" in the manual has the remedy.
