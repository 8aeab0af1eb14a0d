# Bug 72: what a cell forwarded for another tenant kept its own users waiting at the next cell

It was found while fixing [bug 76](bug-76-floods-through-a-forwarding-cell.md).

**How it showed.** A rival sent 125 calls a block to a shop's cell, which forwarded each to a cell that could run 50. After 6 s of that, a user of the shop found room, but had no answer 5 s later. The wait grows until the
rival's own quota is full, and the next cell is congested for its direct callers all that time.

**Cause.** Rule I5 queues another tenant's calls apart only at the first cell. It cannot be applied at the next, because all that one cell sends to another must keep its order (P5).

**Fix.** Rule Q10 keeps the queue where the rival's calls come in. A tenant forwards only as many of another's calls at once as were answered in the last second, and 32 more, so they make a queue of about a second
however many cells they come through. The others are undone and wait, in the lines of rule Q6. Unlike a client's, such a call holds room, so waiting only for answers could deadlock two tenants that call each other.
One therefore goes on in every block.

**Tests.** `forwards_for_another_tenant_do_not_keep_clients_waiting_at_the_next_cell` shows the bug. `tenants_whose_paced_calls_go_round_in_a_circle_do_not_deadlock`,
`what_comes_behind_a_paced_call_keeps_its_order_and_other_cells_go_past` and `messages_that_wait_to_be_forwarded_keep_their_order` guard the fix.

**Cost.** A burst of forwarded calls between tenants starts at 32 and doubles with each round trip, and a call that waits is run twice. Where an answer takes over a second, only some tens go on in each second. That is also so for a cell
whose chains are stuck beyond a healthy subnet ([bug 42](bug-42-stuck-chains.md)), and the later messages from a waiting call's own cell are slowed with it. Chains within one tenant, such as Gatehouse's, are not paced.

**Independent attack.** The calls that waited escaped rule I5: [bug 104](bug-104-floods-behind-a-paced-call.md). Cheap calls could widen a pace for costly ones: [bug 108](bug-108-cheap-calls-widen-a-pace.md). And after an upgrade from version 6, the answer to an old forward could be taken for that of a new one in another tenant's chain.
That tenant's pace then counted a call in flight for ever, and with 32 of those it was slowed for good. Every such answer now counts for its own tenant's pace
(`forwards_that_version_6_counted_leave_every_quota_and_pace_whole`). Reading found no deadlock, and no way for a held message (Q8) and a paced one from the same cell to change places.
