# Bug 4203: a larger subnet never heard of a smaller one's new members

**Found** by a tester, 3 times of 3. Nodes 0 to 3 of a subnet of 13 were down while all four members of another were replaced, and the two had exchanged no message.
The first call from the larger waited for over 45 s, until those nodes returned.

**Cause.** A node told only the node of its own index about a change of epoch, so 4 of the 13 were ever told. The others knew only the leavers' addresses.

**Fix.** The tellers share out all nodes of a larger subnet. Between subnets of one size nothing changes.

**Test.** `a_running_node_is_told_whichever_f_tellers_and_f_nodes_are_down`. It tests the choice of nodes, and not a whole network.

**Cost.** Each node of the larger subnet gets one small message every 5 s.
