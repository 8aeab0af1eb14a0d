# Bug 3: a quota or a suspension took a buyer's money, or gave a seat two holders

**How it showed.** The operator lowered Gatehouse's storage quota during a sale. A buy in flight ended `OverQuota`: the buyer had paid, the
seat was sold, and no wallet had the ticket. A gift ended `Undone` with the ticket in one wallet and the seat sold to another user. Without an
operator, the tenant's own calls from other subnets could use up the whole overdraft, with the same result. So did a suspension that outlasted its grace.

**Cause.** The platform could fail any step of a chain. That is harmless for a first call, whose caller can undo. But nobody can make up for an
answer handler that fails, or for the call with which it undoes an earlier step. The overdraft and the grace only made that rare.

**Fix.** Those steps run or wait, and never fail for a quota or a suspension (rules Q5 and Q8 of docs/routing.md).

- An answer handler has no limit on storage, and neither has a call that it forwards within its tenant. A bit in the way back marks such a call.
- What bounds them is decided before they start. While the overdraft or the grace is spent, they are *held* in the state, in order, and they run when
  the tenant is resumed or has room. So a tenant can pass its overdraft by one message, which is under 7 MB.
- A lowered quota leaves the chains under way a whole overdraft, so that they need not wait. A chain's first call may use only half of it.
- Gatehouse's wallet ignored a failure to undo a transfer. Now it asks again, and the ticket stays away meanwhile. Only a faulty upgrade can cause that.

| Considered | Why not |
|---|---|
| A larger reserve, or one that survives a lower quota | any reserve runs out, and then the money is lost as before |
| Refuse to lower a quota that is in use | it does nothing for a tenant that fills its own, nor for a suspension |
| Leave the step at the head of its inbox | it would hold up the calls that make room, and those that a suspension should refuse |
| Hold every call, first calls too | a buy towards a full subnet would hang with the money taken, where now it is refunded at once |

**Tests.** In the wallet, `cut_short` (every step of a buy, a gift and an undone gift, against each kind of blow) and
`a_purchase_under_way_outlives_the_operator_lowering_the_storage_quota`. In execution, `lost_work` and `suspension`. On real processes, the gauntlet's
trial `squeeze`.

**Changed tests.** `calls_under_way_finish_within_the_grace_and_fail_without_it` demanded the loss. It is now `..._and_wait_without_it`, and demands that
nothing runs without grace and that the chain finishes, once, after the resumption. `stories` restores the default quotas, as well as resuming
the tenants, before it demands an answer to every call: a chain of a tenant that has spent its overdraft now waits.

**Cost.** A held call stays `Accepted` until its turn comes ([bug 70](bug-70-chains-held-by-a-suspension.md)), and a chain of another tenant that passes through it waits too, and keeps
its room. Suspension no longer ends an endless chain, but only slows it. Held messages take
room in the state, which the quotas of calls in flight bound. There is a new table, a new field at the end of the row of usage, and the new bit in
streams. Old rows and old slices read as before.

**Found on the way.** The first run of `squeeze` failed in the Rust client. A call that is turned away as `Suspended` frees its nonce for the next call. If the same bytes were then
sent again, as the error advises, and ran, the client still signed its next call with that nonce, which was refused as used. A certified outcome now moves the next nonce
past its call (`a_call_that_is_turned_away_and_runs_when_it_is_sent_again_takes_its_nonce_back`).

**Independent attack.** Two holes were found, and both are fixed.

- The limit that came with [bug 44](bug-44-unpaid-disk.md) failed later steps once the operator lowered `assured_gas`. See that page.
- Calls that were only being refused used up the grace, so whoever had calls waiting could have a suspended tenant's honest chains held. They now use none
  (`calls_that_are_refused_use_none_of_the_grace`).

A new story, `messages_between_two_cells_keep_their_order_wherever_they_wait`, sends calls between two tenants through held queues, full lanes and full parts of inboxes,
while a twin is restarted or given a snapshot. In 400 seeds nothing was lost, repeated or reordered, storage stayed bounded, and held messages kept no subnet busy. In 399 random
stories of Gatehouse, with suspensions, quotas, cuts and upgrades of wallets, money and seats added up.

By reading: held messages count against no storage quota, and at the default quotas they can take about 1.6 GB for each subnet that sends them. A tenant that has spent its overdraft
can leave that state quickly only by clients' calls that delete, or by a higher quota, since it can deploy nothing and even an answer that would free room is held. What a suspension costs other
tenants is [bug 70](bug-70-chains-held-by-a-suspension.md).
