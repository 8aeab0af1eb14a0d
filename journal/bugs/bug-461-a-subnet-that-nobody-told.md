# Bug 461: a stream stayed stopped after all of a subnet's members had moved

**How it showed.** In the outside check, subnet 1 was down while subnet 0 replaced every member and restarted. Subnet 1 came back knowing only dead addresses. Its calls to subnet 0 had no answer for 45 s, until subnet 0 happened to send something.

**Cause.** A subnet showed its new epoch to the others once, at the change. The simulator could not show it, since its nodes have seats and no addresses.

**Fix.** After a subnet's first change, each member names its epoch to one node of every other subnet every 5 s. Doing so only at a start was not enough, since the other subnet can be down then too.
The price is that those links stay open: among 76 subnets a node has 75 more, and sends 15 short messages a second.

**Test.** `a_subnet_that_was_down_for_anothers_handover_is_told_of_it_without_asking`.
