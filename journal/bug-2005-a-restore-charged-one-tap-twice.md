# Bug 2005: a restore charged one tap twice

**Found by** the tester of the clients.

**How it showed.** An order was charged, and the subnet was restored from an earlier backup before the page heard. The page sent the same call again, and the card was charged again.

**Cause.** The idempotency key comes from the entry's id, and `Outbox::push` puts the time in that. Refunds had the same fault. And `serve` settled an unclear charge by any payment with its reference, which a restore gives to another order.

**Fix.** The cell makes the ids itself. A charge's comes from the buyer, the order's number, the device's key, the section, the price and the tickets. A first refund's comes from its order, with that order's time, and the ticket.
Entries that version 14 left keep their ids, and so their keys. `serve` also compares the amount, the currency and, if the ledger gives it, the entry's id.

| Other option, none built | Why not |
|---|---|
| The reference as the key | Another order with a lost one's number would get its "paid", for any amount |
| The call's id, from the host | It changes the cell ABI, and a `cancel` that is run again would still refund twice |
| A random argument of `order` | Orders that pages have stored name the present type, and would fail |
| The page does not resend after a restore | It learns of a restore only after it has sent |

**Tests.** `a_payment_that_runs_again_after_a_restore_keeps_its_id_and_another_order_gets_its_own`, and "an unclear charge is not settled by the payment of a lost order with its reference".

**Cost.** One hash for each payment. A backlog is posted by order and buyer number, and no longer oldest first. A buyer who places the very same order again after a restore gets the lost one's answer: a decline, or its payment,
even if the restore also lost a refund of that. `report` lists such a refund, as it does any that was lost.

**What remains.** An order that version 14 charged, and that runs again on the new cell, gets a new key. So does a refund that follows a rejection.
By reading, a bridge that stays up through a restore could take the entry for one that it has acknowledged, if no scan came between that acknowledgement and the repeated order. The order would then wait for a restart of `serve`. One run with `serve` left up did not show it.

**Open again.** That fix gave new wrong answers, and its ids were undone: see [bug 2100](bug-2100-a-new-order-got-a-lost-orders-key.md), which also has the second attempt. The first test above is now expected to fail.
