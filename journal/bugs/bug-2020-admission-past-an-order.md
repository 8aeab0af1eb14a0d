# Bug 2020: an admission slipped past an order to suspend the tenant

**Found by** the tester of the operator's tools.

**How it showed.** `tess admit N --subnet 1` raced an order to suspend N. In about one try of ten both exited with 0, and the tenant ran on subnet 1.

**Cause.** Subnet 0 answered the question before it took the order, and subnet 1 took the order, in vain, before it had the answer.

**Fix.** Rule `tenant.current`: the subnet looks through the orders that it has taken and the source had not, and refuses the copy if one is about the tenant. Comparing only the counts is simpler, but any order would then fail a racing admission,
and a shorter, parted chain could never be a source. A row that notes each order taken in vain would miss those that version 14 took.

**Test.** `an_admission_does_not_slip_past_an_order_about_the_tenant`. The tester's script now passes all 70 tries.

**Cost.** The admission that loses the race fails, and must be repeated. If it was an order, that has used its number.
