# Bug 553: a call that named an added subnet ran differently on nodes that had restarted

**How it showed.** At the end of [a walk through the guide](bug-551-procedures-under-systemd.md), `tess realign 0` got no answer. A subnet had been added, and two of four nodes had been restarted since.
They computed one root and the other two another, so the subnet stopped with RootDisputed. Nothing wrong was certified.

**Cause.** The executor was given the network as the node found it at its start, with the added subnets in its key folder. Routing counted subnets by the state, but `realign` took a peer's key from that network.
So did the check of a family's subnets, which we found by reading every use. So any tenant's `tess family` could have stopped the subnet, and before any restart it was refused.
The tests had restarted nodes after adding a subnet, but had made neither call.

**Fix.** Both read the state. The executor also drops the later subnets from its network, so that another such use would be wrong on all nodes alike.

**Test.** `nodes_agree_on_calls_that_name_an_added_subnet_whether_or_not_they_have_restarted`. The simulator's seeds add no subnets.
