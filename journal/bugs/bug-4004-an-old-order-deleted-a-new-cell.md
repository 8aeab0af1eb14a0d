# Bug 4004: after a restore, an order that was submitted again deleted another cell

**Found by** a tester, who followed the manual's advice to submit lost orders again, but deployed a cell first.

**How it showed.** The owners had deleted `trial` by an order, and a restore lost both the cell and the order. `shop` then got the same number, and took calls. The order deleted it, and `submit` exited with 0.

**Cause.** The task named only a number, and a restore frees numbers. Going through the other tasks showed the same in `upgrade_from`, which replaces the code of any cell with that number and module, and in all of the governors' orders
about a tenant, whose number a restore frees too. `create` and `admit` fail on a number that is taken. The rest name a hash, or a setting that has a stamp.

**Fix.** Rule `orders.same-cell`: each cell that a call creates has a row with that block's time. A task names the time that its proposer read, and fails on any other. The tasks of version 17 stay valid, and mean a cell without that row.
So they still work on the cells that they were signed for, and on none that a call has created since the upgrade. A cell that an order creates gets no row, so that lost orders can create and delete it again.

Rule `orders.same-tenant`: the delegate's admission of a new tenant is stamped, and an order whose date is earlier by that subnet's own clock does nothing to it.

| Option | Why not |
|---|---|
| Name the cell's name and count | A `trial` that is deployed again after the restore has both, and new data |
| Compare the order's date with the creation | It fails if the lost chain's clocks were ahead, and version 17's deletions have no date |
| Refuse every order whose date lies in a gap of the chain | It also refuses those whose cell the backup has, and again misses version 17's |
| Put the time in the catalog's entry | Older bridges could not decode that |

**Tests.** `lost_orders.rs`, in the tests of `execution`.

**Cost.** A row of 16 bytes for each cell, which the 128 bytes that a cell counts for now cover. Two new kinds of task, and one of stamp. An order that is proposed before its tenant has been admitted must be proposed again.
The rule for tenants trusts the subnet's clock not to go back across the restore.

Our first version refused an `admit` too. `an_order_that_admits_a_tenant_overrides_no_later_quota` failed on its words, and showed that it would have dropped the quotas which the delegate had left alone. An admission names its tenant's key, so it is exempt.
