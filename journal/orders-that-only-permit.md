# Orders that only permit, and restrictions that win

**Current.** It ends bugs 1120, 1264, 1630, 2025, 2162, 2164 and 2231, and leaves 1260 open. The options were reasoned about, and only the chosen ones were built.

## Admissions

An order must end in its own block, since later ones may be needed to mend the streams. So it took a tenant's owners from a proof, which its submitter chose. That proof could be from just before a handover (1120)
or from a subnet that was never added (1630), and the order could not wait for the census (2025). A call of `admit` had none of these faults, because it asks another subnet itself.

| Option | |
|---|---|
| The order asks, and rewrites its outcome when the answer comes | A question that a restore loses leaves the order pending for good, and nothing can repeat it |
| Subnet 0 asks every subnet before it gives any number | It would delete the census. But an admission would need all 76 subnets, and a restored subnet 0 does not know those that were added since |
| The order leaves a row that permits the admission | The order is a row already |
| **The order does nothing about a tenant that it would create. Any governor calls `complete_admission` with its number** | It goes the way of `admit`, and can be repeated. It mirrors `activate` and `complete_recovery` |

Orders that come between the two steps find no tenant. We first meant them to void the permit. But a subnet that catches up takes all its missed orders before it completes anything, since a later one may add the subnet that has the tenant,
or suspend another. So they are carried out again as the tenant arrives. A completion for a tenant that is there does nothing, or one governor could set its quotas back to an old order's.

Gone: the owners in an introduction, the orders that vouched for an unlisted subnet, an order's own reservation, subnet 0's going first in `submit`, and the holding back of its later orders.
The wait of 30 s after a handover stays. We had hoped to delete it, but an answer can still be on its way during the handover.

**The cost** is in a restore. An order's admission now uses the streams, so a restored subnet gets a tenant that another has only after `tess realign`. At first `submit` waited out its whole timeout there, holding the key that `realign` needs.
It now compares the two ends of the stream, and names the two commands to run.

## Restrictions

[Dates](dated-orders.md) compare two clocks for a subnet that was silent at the proposal (2164), and cannot tell a retired delegate's change from a rightful one (2162). Both matter only when the wrong guess lifts a restriction.

| Option | |
|---|---|
| An order to suspend ignores stamps | Of a missed suspension and a missed resumption, the second would still yield to the delegate's own, and the tenant would stay suspended against everyone's word. Of two demands for passes, the older would hold |
| **A stamp is forgotten once its setting is unrestricted** | Both orders then run in turn. It also covers the stamps that are stored already |

The mirror of 2164 had no number: with clocks that are behind, an order lifted a later suspension. So for a suspension, a pass policy and a veto, the estimate for a silent subnet no longer counts. Such an order must be proposed again.
With that, and an undated order dated 1970 (1264), every veto's stamp stops every earlier recovery, so the hash that `veto` took is gone. Stored hashes are still read.

For 2231 a completed recovery rounds the count of handovers up to 10,000. A second count would have changed a row that is part of three others.

## What stays

- **1260.** A restored subnet 0 is in the very state in which it first gave out the number. We looked for a sign of the restore. A gap in block time judges a restore by clocks, which [has failed](restores-without-clocks.md), and makers' incarnations change at every restart, during the days in which an order is signed.
  The order alone now admits nobody, and `tess` asks all subnets first. What is left equals a backup from just after the admission.
  Rule `restore.suspected` came later, and could refuse every order from before a restore. That would protect only backups from before the admission, and each lost tenant would need a new order.
- **700.** Demanding 2f + 1 denials would stop every subnet that has split eight to five, or has one repaired node beside f dead ones, until its operators override the check. The case that it would prevent needs liars and a fault of determinism on over f honest nodes,
  and wiped nodes would still not be bound. [No rule serves both](checking-a-replay.md#what-no-rule-can-have), and we later chose the other way.
