# Bug 1840: an outage of a subnet that a tenant never uses stops its local callbacks

**Still open.**

**Found by** the tester of the fix for bug 1760, on real processes. Callbacks fanned out past their cell's quota, all on one subnet, while another subnet was down. They stopped, and so did that cell's new calls. All ran once the subnet was back.
It took 20 × 20 calls with quotas of 100 and 200, and 300 × 500 with the defaults. Version 13 goes on serving, but drops most of those callbacks (bug 777), which is worse.

**Cause.** Only waiting callbacks hold the room that these need, so they need free turns. Rule `waiting.progress` gives none while any subnet is in trouble, because a subnet cannot see where a chain is stuck.

**To try.** Keep the turns when every place towards the needed subnet is held here, by callbacks that wait for healthy subnets. It was found too late for that to be built and tested.

**Test.** `local_callbacks_go_on_while_a_subnet_that_they_never_use_is_down` is expected to fail.
