# Bug 1840: an outage of a subnet that a tenant never uses stops its local callbacks

**Found by** the tester of the fix for bug 1760, on real processes. Callbacks fanned out past their cell's quota, all on one subnet, while another subnet was down. They stopped, and so did that cell's new calls. All ran once the subnet was back.
It took 20 × 20 calls with quotas of 100 and 200, and 300 × 500 with the defaults. Version 13 goes on serving, but drops most of those callbacks (bug 777), which is worse.

**Cause.** Only waiting callbacks hold the room that these need, so they need free turns. Rule `waiting.progress` gave none while any subnet was in trouble, because a subnet cannot see where a chain is stuck.

**Fix.** Subnets tell each other which tenants have chains in flight to one in trouble, and only those lose their free turns. Even they keep the turns of a circle that lies within one subnet, and their callbacks do not wait
for the places of answers that wait. See [the design](../overdrafts-that-slow-down.md) for the options and the cost.

**Tests.** `local_callbacks_go_on_while_a_subnet_that_they_never_use_is_down`, `callbacks_fan_out_though_their_own_cell_has_calls_to_a_subnet_that_is_down`,
`a_local_circle_of_calls_goes_on_though_its_tenant_has_calls_to_a_subnet_that_is_down`, and the random stories of `call_graphs.rs`.

**What is left.** If a tenant does use the subnet that is down, a circle of its calls between other subnets, which has filled its quotas, waits until the outage ends. Telling such calls from stuck ones would take a notice for each chain
([bug 42](bug-42-stuck-chains.md)). `a_circle_of_calls_between_subnets_goes_on_though_its_tenant_has_calls_to_one_that_is_down` is expected to fail. A tenant whose number differs from a stuck one's by a multiple of 64 is taken to be stuck too.

**Simpler rules that were tried for what is left,** and for that of [bug 2121](bug-2121-a-stuck-mark-outlasts-its-cause.md). Each ends both expected failures, and each breaks tests of outages, so none is in.

| A tenant is stuck | Tests that then fail, of 58 |
|---|---|
| never, which deletes the reports' bits | `a_cells_call_that_waits_is_busy_once_the_subnet_that_it_needs_fails`, `calls_of_any_tenant_and_subnet_outlast_a_long_outage_and_hold_up_no_other_sender` and `a_long_partition_between_two_other_subnets_fails_no_call_and_overdraws_little` |
| only once it has overdrawn by 64 calls, in place of the rule for local circles or beside it | the first two of those |
