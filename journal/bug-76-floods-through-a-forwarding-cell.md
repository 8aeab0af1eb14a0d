# Bug 76: another tenant's calls use up a tenant's calls in flight, through a cell that forwards them

This is open. It was found in an attack on the fix for [bug 43](bug-43-another-tenants-flood.md).

**How it showed.** A rival sent 125 calls a block to a shop's cell, which forwarded each to a slower cell on another subnet. Of the shop's own users, 2 of 20 were served.

**Cause.** Rule I5 queues another tenant's calls apart only at the first cell. What that cell forwards is a later step of the shop's own, which is never refused (rule Q3) and counts
against the shop's quota. Rules Q6 and Q2 then stop the shop's clients, but not the rival.

**Test.** `another_tenants_calls_to_a_cell_that_forwards_them_do_not_use_up_its_calls_in_flight` is expected to fail.

**What was considered.** Neither was built.

| Design | Why not |
|---|---|
| Fail such a forward as `Busy` from half of the quota | An honest tenant would be told `busy` with no fault, which is bug 39 |
| Leave the rival's calls in their queue while the quota is half used | Its answers are in the same queue, so two tenants that call each other could deadlock |

Counting such chains against the tenant that started them would end it. A cell that refuses callers which it does not know, as Gatehouse's do, is not affected.
