# Bug 1744: a merge made an honest governor sign two orders for one place

**Found by** the tester of the fixes for orders and backups.

**How it showed.** A merge had junk as its predecessor, and the true last order among its others. `sign` gave no warning to a governor who had already signed that order's successor, and subnets took both.

**Cause.** Rule `orders.one-per-number` keeps a note for each number and predecessor. A merge was also valid after each of its others, at up to 1,000 numbers.

**Fix.** [The merge is undone](bug-1631-parted-chains.md#undone), so an order again has one place.

We weighed a note for each predecessor. But the cure for [bug 1745](bug-1745-merge-gave-a-subnet-away.md) names the point of parting as a predecessor, where the governors have already signed. An honest merge would then need the guard to be overridden, just as a forged one would.

**Test.** `no_order_follows_several`. The finder's script cannot judge this, since it stops where `--merge` is refused.

**Cost.** Bug 1631 is open again.
