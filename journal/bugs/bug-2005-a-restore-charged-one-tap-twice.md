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

## The third attempt

**Fix.** `order` takes a salt from the device: the time and 16 random bytes. A charge's id is that time, which keeps a backlog oldest first, and a hash of the signer, the random bytes and what is bought. A used id is refused.
A refund's id comes from its charge's, its ticket and its count of rejections. The ledger's `entry` decides over the reference. The bridge posts an acknowledged entry again if it is still there after a minute, which has no test.

| The cell | Bytes in its code section |
|---|---|
| Before | 245,063 |
| With eight common functions kept from being inlined | 235,165 |
| With the fix too | 239,678 |

**Tests.** `a_payment_that_runs_again_after_a_restore_keeps_its_id` and `a_new_order_and_a_retried_refund_get_new_ids` replace the cell's tests of this bug and of 2100, which told orders apart without a salt.
`a_key_cannot_use_its_payment_again_for_another_account` is new.

**Cost.** Two rows for each order, one for each ticket with a rejected refund, and a hash for each payment. Open pages need a reload.

**What remains.** A payment that version 14's cell made has its old key, so repeating it after a restore gets another. See also [bug 2210](bug-2210-a-resent-order-has-another-reference.md).

## Every tenant had it

**How it showed.** On real processes, three charges were posted after a backup: by the unchanged checkout example, by a call that `tess resend` repeated, and by a timer. After the restore each was posted again, under another key.
Only Gatehouse had been mended, and it makes its own ids.

**Fix.** `Outbox::push` takes a name, and `cell::new_id` makes one from the client's call. [The decision](../named-payments.md) has the options, and [the first design](../causes.md) had a default.

**What version 15 left.** Its waiting entries keep their ids, and so their keys. Its timers and messages get causes that a restore repeats. Its modules, and version 14's event cell, still make ids from the time. That is in their own code,
so the changelog says to build them again, and the bridge warns when it posts such an id.

## Modules from before version 16

Their ids come from the time, so what a restore ran again was still charged twice, with only a warning. Before it posts such an id, the bridge now notes the block of its reading in its folder. If the chain later lacks that block, it posts nothing of the outbox until the owner deletes the note.
Holding after every gap in the chain's times was rejected, since each pause leaves one. The test is `entries_with_ids_from_the_time_are_held_once_a_restore_has_lost_one`. It costs a read and two syncs for each page with such new entries. A bridge with a new folder cannot notice.

## A new folder

The chain records each restore, so [a folder that has not served the outbox holds it](../unknown-pasts.md). So does an older copy, whose note is from before the restore. The tests are `entries_with_ids_from_the_time_are_held_by_a_bridge_with_a_new_folder` and `no_folder_pays_twice_for_an_order_with_an_id_from_the_time`.
