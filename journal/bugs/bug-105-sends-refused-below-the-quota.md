# Bug 105: a send in another tenant's chain was refused below the quota

The fix for [bug 76](bug-76-floods-through-a-forwarding-cell.md) made it, and an attack on that fix found it.

**How it showed.** A cell had 14 of its 16 places in use, and one client's call waited. An answer handler in a chain that another tenant had begun found no room for a send, and failed as `OverQuota` after the chain's earlier steps had committed.
That breaks promise P25.

**Cause.** Such sends keep to no reserve, so they could take each place before a client might. To prevent that, they were refused whenever a client waited.

**Fix.** They are refused only by the quotas. Instead, the client's call that such a send overtakes keeps to no reserve either, and so gets the next free place (rule Q6).

**Tests.** `an_answer_in_another_tenants_chain_may_send_while_the_quota_has_room`. `sends_for_another_tenant_do_not_keep_a_cells_own_clients_waiting` still passes, unchanged.

**Cost.** A byte for each call that waits. Another tenant that can make a cell send gets about half of its places, and each such send lets one client's call into the reserves.

**Independent attack.** Nothing was found by `messages_that_are_paced_or_held_keep_their_order_and_each_is_answered`, in which two tenants call each other while quotas and storage
change and the operator suspends them, nor by a restore with calls that wait ([bug 74](bug-74-calls-that-wait-for-ever.md)). Those check order, answers and roots. How fairly the turns go was only read.
