# Bug 2270: over its quota, a cancelled event refunded nobody

**Found by** the tester of the clients.

**How it showed.** With 1.31 MiB stored and the quota lowered to 1 MiB, `cancel` succeeded, and none of 6,400 refunds began.

**Cause.** `cancel` freed the padding, and the sweep wrote in a later message. Over the quota, no message may grow the store.

**Fix.** Each sweep frees what it writes, as does a charge that is paid after the cancellation. An answered refund returns its room to the reserve, for the next sweep.

**What failed.** Returning the whole row made `refunded` fail whenever the padding needed a new page, which has an overhead of its own. That is now deducted.

**Test.** `a_cancellation_over_the_quota_refunds_everyone`, with 3,200 tickets, admitted or not.

**Cost and limit.** A sweep encodes each refund twice. The reserve loses a few bytes on each refund, which an unused ticket's 60 bytes cover. Tickets that were admitted, or sold before version 14, have no such share. By estimate, a sweep over the quota stalls after about 10,000 of those, until the quota is raised. An event with no order since version 13 has no reserve at all.
