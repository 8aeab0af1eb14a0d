# Bug 1504: one query during an outage stopped all of a tenant's calls between cells

A tester of the fix for [bug 777](bug-777-half-a-deal.md) found it on real processes.

**How it showed.** A shop had 550 callbacks deferred for a subnet that was down, and its tenant a quota of 200. After one query to the shop, another cell could not call its neighbour until the outage ended.

**Cause.** The query released all the callbacks. Their sends overdrew by more than two quotas, which stops every new chain of the tenant (`quota.overdrawn`).

**Fix.** That of [bug 1501](bug-1501-callbacks-dropped.md), which has the options and the cost. Callbacks that hold up a query overdraw by at most one quota towards a subnet.

**Test.** `callbacks_that_pile_up_in_an_outage_lose_no_send_and_stop_no_other_cell`. The tester's script requires that the shop can pile up six quotas of callbacks. Its replacement lets the shop be refused, and judges the other cell as before.

**What is left.** With two subnets down at once, the two overdrafts can still add up to `quota.overdrawn`.
