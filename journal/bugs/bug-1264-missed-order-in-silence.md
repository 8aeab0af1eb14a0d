# Bug 1264: a missed order revived a vetoed recovery, or lifted a suspension that had been shown

**Found by** the tester of the fixes for networks that change.

**How it showed.** A subnet missed one order. After a veto, or a `tess suspend` that was killed once it had shown its certificates, `tess width` carried that order out and said nothing.

**Cause.** A veto left no mark where there was no recovery. The delegate's commands printed their first change before they gave the missed orders, and did not report the last of those.

**Fix.** A subnet keeps the hash of the order that was vetoed. `tess govern veto` names it to each subnet that is behind, where that order then begins nothing. A number in place of the hash would have let one veto forbid all future recoveries.
The delegate's commands still act first, but show a result only after the missed orders and the second change. They report each order, and repeat the change even if only some orders could be given.
We weighed having each act carry the newest order's number. It needs a mark for each setting and new arguments for six methods, and helps no more when the only subnet that has the order is silent.

**Test.** `a_missed_order_does_not_revive_a_vetoed_recovery` and `a_suspension_that_a_missed_order_lifts_is_not_shown`.

**Cost.** One row for a tenant that has vetoed. A silent subnet delays the delegate's output by 3 s, and a veto's by the timeout, but not their effect.
If every subnet that has the order is silent, the command fails, or with `--subnet` warns, and the order can still undo it. A handover does not name the order to a subnet that missed it. The notice then begins there, for its full seven days.

**What would end the rest.** The subnet cannot tell an order that was signed before the suspension from one that was signed after it. The order would have to name, for each subnet, the suspensions and vetoes that its proposer had seen. That is not built. It would make a `resume` void on any subnet that was down when it was proposed. `an_order_that_only_a_silent_subnet_has_lifts_no_later_suspension` is expected to fail.

**A design without that drawback, also not built.** `tess suspend` and `tess govern veto` would send one random id to every subnet, and an order would name the ids that its proposer had seen anywhere. A subnet that was down during the proposal has
the same id as the others, so the order holds there, and only a later act stands against it. It needs new forms of both orders, a row for each id, and those rows in a tenant's introduction. Orders of version 13 name nothing, and would still act as they do.
Dating the order in place of naming ids is less work, but leaves a window of the subnets' difference of clocks, as [bug 4](bug-04-stale-write-back.md) did.

## The rest, fixed

Orders are now [dated](../dated-orders.md), with a time for each subnet, which closes that window for all that answered the proposer. The veto's hash is gone.
`an_order_that_only_a_silent_subnet_has_lifts_no_later_suspension` passes. Its order now has a date, as `tess` gives it, and it also checks that a later order does resume the tenant.

**Since version 17,** [what was left is fixed](../orders-that-only-permit.md), and its test passes.
