# Bug 2270: over its quota, a cancelled event refunded nobody

**Found by** the tester of the clients.

**How it showed.** With 1.31 MiB stored and the quota lowered to 1 MiB, `cancel` succeeded, and none of 6,400 refunds began.

**Cause.** `cancel` freed the padding, and the sweep wrote in a later message. Over the quota, no message may grow the store.

**Fix.** Each sweep frees what it writes, as does a charge that is paid after the cancellation. An answered refund returns its room to the reserve, for the next sweep.

**What failed.** Returning the whole row made `refunded` fail whenever the padding needed a new page, which has an overhead of its own. That is now deducted.

**Test.** `a_cancellation_over_the_quota_refunds_everyone`, with 3,200 tickets, admitted or not.

**Cost and limit.** A sweep encodes each refund twice. The reserve loses a few bytes on each refund, which an unused ticket's 60 bytes cover. Tickets that were admitted, or sold before version 14, have no such share. By estimate, a sweep over the quota stalls after about 10,000 of those, until the quota is raised. An event with no order since version 13 has no reserve at all.

## The remainder

A sweep stalls for good once the reserve is smaller than one sweep, so the reserve must not shrink with the number of refunds. By reading, it lost three things.

| Loss | Bytes for each refund | Now |
|---|---|---|
| A page's own overhead was paid on refilling, and not counted on freeing | about 6 | counted both ways |
| The ticket's state | 1 | made up by deleting the buyer's card, about 100 bytes for at most 20 tickets |
| The next sweep's timer | about 1 | the same |

A sweep also stops at 32 KiB, so three quarters of the reserve may go before it stalls. `deploy` makes the reserve of an event that has had no order since version 13.

**Rejected, not built.** A sweep that writes only what the reserve holds pays for a timer each time, so it loses most when the reserve is shortest. Letting each answered refund begin the next needs no timer, but a few held refunds would then stop all others, even under the quota.

**Test.** The same one now demands that the reserve ends within 1 KiB of whole.

**Limit.** A rejection stores its count, about 46 bytes, which no room can be found for without end. Over the quota, about 2,000 rejections of admitted tickets can so stall the sweep. Nothing is lost, and [`report` fails and says to raise the quota](bug-3062-report-agreed-with-rejected-refunds.md).
