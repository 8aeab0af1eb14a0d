# Bug 48: one address kept a tenant's allowance for outcomes full

**Closed** by [removing the allowance](../outcome-bytes.md). The rules and tests below are in 23e8ba58.

**How it showed.** A stranger asked one cell for 16 KB replies, 400 times a second, against an allowance of 16 MiB. Of 2,000 honest calls to another cell, 194 got through in 300 s.

**Cause.** The allowance was the whole tenant's, it went to whoever came first, and when it was full every call was turned away (rule O4).

**Fix.** Admission shares the allowance between addresses (rule V7 of docs/replica.md). An outcome keeps its room for 90 s, so that must begin before the room is short: an address may hold only as much as is still free, and each
call that is under way counts as the largest reply. One address so gets half at most. Nodes see a gateway as one address, so each gateway applies the same rule to its own clients. For that it reads the tenants' quotas every 5 s.

Lying nodes skip admission, so the state has a defence of its own. Replies of up to 128 bytes do not count, since the calls that fit in blocks bound them. Past the allowance, a lightly loaded cell that has no large outcome in
the state still takes calls (rule U8), until twice the allowance is used. None of Gatehouse's cells gives large replies.

That left the cells that do give them. A lying node can fill the allowance at any time. So can a stranger whose replies are delayed, the first time that a cell gives large ones: a call that waits for another subnet
must not count, or a subnet that is cut off would stop calls that do not need it ([bug 41](bug-41-outcome-room-of-unanswered-calls.md)). So each author has a part beyond the allowance, which only its own calls can use, and only
while the allowance is full (rule O5). By then the stranger holds too much to be let in, and honest nodes' parts go to the others.

If the stranger's calls came through a gateway, it was the gateway that held too much, and its other users were refused for 90 s. So a gateway sends each call to a small tenant as `CallFor`, with an *alias* for its client's address. A node lets an alias
hold a quarter of its gateway's share, and charges what it holds beyond that to the alias alone. An alias counts only at the address that gave it, so nobody can use up another's. A gateway makes them with a secret key, and believes
its clients' own aliases only if their address is reserved. A reserved address that gives none may be a load balancer, so each of its calls gets its own. Gateways that stand in front of a gateway
use the address's digest, which is the same at all of them, so an address has two aliases at most at the inner one: one for coming directly, and one for them all. An address that invents aliases gains nothing: once it is over its share, the aliases must stay under three quarters of it, and three that each take a fifth of what is free
get 49% of the allowance, where an address without any gets 50%. An alias answers for calls that wait only as its address does, so bug 41 stays fixed.

**Tests.** In the simulator: `one_address_cannot_keep_a_tenants_outcome_allowance_full`, `nor_the_users_of_a_cell_that_gives_large_replies_out`, and `nor_does_a_burst_of_calls_for_large_replies`, in which
the users want large replies too and the stranger also uses early calls. `nor_do_calls_for_large_replies_that_wait_for_another_subnet` delays the replies.
`a_client_of_a_small_tenant_can_send_more_calls_at_once_than_its_share` shows that a share only delays an honest client.
In ingress, `a_call_passes_its_addresses_share_of_outcomes_if_early_calls_wait_for_it` guards against a client's early calls keeping out the one that they wait for.
For the parts: `a_lying_node_cannot_keep_a_cell_that_gives_large_replies_from_the_other_nodes_users` and `the_authors_parts_add_half_an_allowance_at_most_and_come_back` in execution,
and `nor_the_first_time_that_a_cell_gives_large_replies` and `nor_can_the_stranger_then_take_the_nodes_parts` in the simulator.
For aliases: `nor_do_delayed_replies_shut_out_those_who_share_the_strangers_gateway`, `nor_can_the_stranger_then_take_its_gateways_share`,
`an_address_that_invents_aliases_gets_no_more_large_replies_than_one_that_does_not` and `an_alias_is_not_held_to_its_calls_that_wait_for_a_subnet`. The first was an expected failure whose stranger and user sent plain calls from one address.
They now have two aliases, as a gateway would give them, and it runs with the gateway named and not. Its workload, times and demand are the same.
On real processes: `one_address_behind_a_gateway_cannot_fill_a_tenants_allowance_for_outcomes`, `nor_can_it_shut_the_gateways_other_users_out_with_replies_that_are_delayed` and `nor_those_of_a_gateway_that_the_nodes_have_not_named`.

**Cost.** It changes what a block does. A tenant's large outcomes may take two and a half times its allowance, and its small ones are charged to nobody: a subnet that runs 50,000 calls a second
can hold up to 780 MB of them. An address cannot use what the others leave. With the least allowance and 13 nodes it may have 40 calls under way at a node and 16 at a gateway, and get
about 75 and 32 of the largest replies in 90 s. Those figures grow with the storage quota, and from 8 GiB nothing is counted.

The rows of usage and of marks each have a new field, and the top byte of a receipt's number names the part. A part is small: with those figures it holds 39 of the largest replies.
A liar can bring a tenant to twice its allowance, where early calls are turned away, so that a client whose calls arrive out of order must send them again.

The socket has a tenth kind of request, which adds 5 bytes to a call from a gateway. At first it was sent for every call, which broke a proxy that knew only the older requests. Now calls go on as they came
if the gateway has read that their tenant has 8 GiB or more (`calls_have_aliases_unless_their_tenant_is_known_to_have_ample_room`), so a quota that is lowered takes 5 s to bring aliases. A new gateway can pass no other call to an old node, so gateways are upgraded last. Clients need not know it. Nodes learn which calls through
a gateway came from one address, but nothing about the address. An inner gateway learns 16 bits of it, and one pair in 65,536 of its outer gateways' clients shares an alias. While the allowance is full, a gateway's client may have three calls under way at each node, with the figures above.

**Still open.** Three addresses behind one gateway can still shut out its other users for 90 s, since a node cannot tell them from one address that invents aliases. So can a gateway's honest users, if they hold more than its share of what
a stranger has left. `nor_do_three_strangers_shut_out_those_who_share_their_gateway` is expected to fail. Believing more aliases would let one address invent them and take more than half.
A second account for what is taken from the parts would raise the number of addresses that are needed, and was not built: any fixed room can be taken by enough of them.

Many addresses together can use up the parts. So can one, beside a liar, if its calls stay unanswered for many minutes. A cell whose calls are on trial (rule Q7) gets nothing from the parts.

**Independent attack.** It showed that one lying node of four shut a cell's users out within 15 s, and added rule O5. An attack on that rule stored early calls while the allowance was empty, and then let them go
through the liar's part with calls that had small replies. That reached 4.8 times the allowance, and only the 8 MiB of early calls bounded it. Now they take the part too: see
`nor_can_a_liar_pass_its_part_with_early_calls_that_it_has_stored` and `an_early_call_that_finds_the_part_full_is_dropped_aloud_and_keeps_its_nonce`.

An attack on the aliases found three faults that they had brought, and each is fixed.

- An alias did not answer for calls that had waited in an inbox for over 2 s, and its excess was forgiven its address. With admission driven alone, an address with two aliases took the whole allowance at one node: 1,024 calls, against 205 without
  (`aliases_get_an_address_no_more_calls_that_wait_in_an_inbox`). Steady costly calls in the simulator did not show it.
- All who came through a reserved load balancer had one alias. On real processes they were refused after 220 large replies, under half of their gateway's share
  (`a_crowd_behind_a_reserved_load_balancer_is_not_held_to_the_share_of_one_alias`).
- One address got an alias for each outer gateway, and through three it shut out the inner one's users (`nor_by_coming_through_three_gateways_that_stand_in_front_of_one`). It still can if the inner one has not reserved their addresses.

Through two real gateways in a row, these were served as before: a call of the largest size, a good pass, and with the least allowance 24 calls in reverse order, 100 at once and 28 of the largest replies for one address.
An alias is forgotten with its last call. The fuzzers' samples now include `CallFor`.

Another reader only read those mends, and the rule that sends aliases only for tenants that may run short. One weakness, which was not run: an outer gateway's alias is a 16-bit digest with no key, so a stranger who has
very many addresses can pick one that shares a chosen user's alias. That is less than what three addresses can do already.
