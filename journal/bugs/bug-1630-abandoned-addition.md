# Bug 1630: a subnet whose addition was abandoned could name a tenant's owners

**Found by** a reader of the fix for [bug 1380](bug-1380-proof-of-an-added-subnet.md).

**How it showed.** The governors signed an order to add a subnet, and then signed an admission in its place. One of them used the first order to vouch for that subnet's proof. The admission took the owners from it, and no chain showed why.

**Cause.** An introduction outlived the list of orders that vouched for it.

**Fix.** It now serves only the first order of that list, and never a call of `admit`.

**Test.** `a_subnet_whose_addition_was_abandoned_names_no_owners`.

**Cost.** One field. A signed addition that follows the admission still vouches for it. Whoever holds that order could as well submit it there, since that subnet has taken no other of its number.

**Since version 17,** [what was left is fixed](../orders-that-only-permit.md), and its test passes.
