# Bug 48: one address kept a tenant's allowance for outcomes full

One address can no longer keep it full, but can still fill it once for each such cell.

**How it showed.** A stranger asked one cell for 16 KB replies, 400 times a second, against an allowance of 16 MiB. Of 2,000 honest calls to another cell, 194 got through in 300 s.

**Cause.** The allowance was the whole tenant's, it went to whoever came first, and when it was full every call was turned away (rule O4).

**Fix.** Admission shares the allowance between addresses (rule V7 of docs/replica.md). An outcome keeps its room for 90 s, so that must begin before the room is short: an address may hold only as much as is still free, and each
call that is under way counts as the largest reply. One address so gets half at most. Nodes see a gateway as one address, so each gateway applies the same rule to its own clients. For that it reads the tenants' quotas every 5 s.

Lying nodes skip admission, so the state has a defence of its own. Replies of up to 128 bytes do not count, since the calls that fit in blocks bound them. Past the allowance, a lightly loaded cell that has no large outcome in
the state still takes calls (rule U8), until twice the allowance is used. None of Gatehouse's cells gives large replies.

**Tests.** In the simulator: `one_address_cannot_keep_a_tenants_outcome_allowance_full`, `nor_the_users_of_a_cell_that_gives_large_replies_out`, and `nor_does_a_burst_of_calls_for_large_replies`, in which
the users want large replies too and the stranger also uses early calls. `nor_do_calls_for_large_replies_that_wait_for_another_subnet` delays the replies.
`a_client_of_a_small_tenant_can_send_more_calls_at_once_than_its_share` shows that a share only delays an honest client.
In ingress, `a_call_passes_its_addresses_share_of_outcomes_if_early_calls_wait_for_it` guards against a client's early calls keeping out the one that they wait for.
On real processes: `one_address_behind_a_gateway_cannot_fill_a_tenants_allowance_for_outcomes`.

**Cost.** It changes what a block does. A tenant's large outcomes may take twice its allowance, and its small ones are charged to nobody: a subnet that runs 50,000 calls a second
can hold up to 780 MB of them. An address cannot use what the others leave. With the least allowance and 13 nodes it may have 40 calls under way at a node and 16 at a gateway, and get
about 75 and 32 of the largest replies in 90 s. Those figures grow with the storage quota, and from 8 GiB nothing is counted.

**What is left.** A call that has waited over 2 s for another subnet must not count, or a subnet that is cut off would stop calls that do not need it ([bug 41](bug-41-outcome-room-of-unanswered-calls.md)). It counts only
against its address's calls to cells that the node has seen give large replies. So the first time that a cell gives any, a stranger whose calls are delayed can fill the allowance, which stops such cells for 90 s.
`nor_the_first_time_that_a_cell_gives_large_replies` is expected to fail. Only a promise from the cell or the call about the size of its reply would tell the two kinds apart, and that needs a new field in `/v1` or in the ABI.

A lying node, many addresses, or a gateway's reserved address can also fill the allowance. Against a lying node, the state could keep a part of it for each author, as it does for new keys. That has not been tried.
