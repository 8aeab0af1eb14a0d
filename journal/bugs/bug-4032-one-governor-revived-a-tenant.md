# Bug 4032: one governor brought a suspended tenant to another subnet, unsuspended and with its old quotas

**Found by** a tester, who called `complete_admission` on an added subnet with the number of an order from before that subnet existed.

**How it showed.** The tenant was suspended with 10 MiB on subnet 0. It arrived on subnet 1 with 50,000 MiB, and was not suspended there.

**Cause.** There were two.

- An added subnet keeps copies of earlier orders, and took such a copy for an order that it had carried out.
- As a tenant arrives by an order, every order since is carried out for it, an old `resume` too. A retired delegate's stamps stopped none. That needs no added subnet: it is enough that nobody completed the admission on some subnet at the time.

**Fix.** An added subnet completes no order from before the one that added it. It finds that among the orders that it keeps, so subnets that earlier versions added need no new row. It has every order since its addition, so a missing one
counts as earlier too, and a governor gains nothing by choosing which copies it gets.

The orders that run at an arrival no longer lift the suspension that the tenant came with, and yield to the stamps of any delegate. A retired delegate's stamp does not count elsewhere, so that it cannot void orders on a subnet which has missed its retirement.
But the subnet that the tenant comes from has taken those orders already, so what it shows is their result.

**Tests.** `an_added_subnet_completes_no_admission_from_before_its_time` and `one_governor_who_completes_an_old_admission_lifts_no_suspension_and_no_cut`.

**Cost.** A completion on an added subnet reads the later orders twice. If the governors resume a tenant on one subnet only, before its admission there is complete, they must resume it again.
