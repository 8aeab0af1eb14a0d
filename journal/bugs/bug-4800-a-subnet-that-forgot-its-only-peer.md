# Bug 4800: a subnet that has forgotten its only peer obeys retired governors

**Open.**

**Found** by a tester of the [witnesses](../witnesses.md). A lone subnet was backed up, a second was added, and the governors handed over. The first was restored while the second served. It took the retired key's order, and refused the present delegate's. After a return to snapshots it suspected no restore either.

**Cause.** A subnet asks and hears only the subnets that its state lists. It cannot check the signature of one that a lost order added.

**What was considered.** None of these was built. The bug was found within the last hour for changes of protocol.

| Option | Why not |
|---|---|
| Hear the subnets that the node's key folder lists | Execution must depend on the state alone, and safe copies can be as old as the backup |
| Take the lost order that added the subnet from any key, and then ask the new peer | It would let the present delegate in. But the retired key may be quicker, and nothing tells the subnet to wait |
| Have the added subnet bring the order that added it, with its head | The likely fix, since the restored subnet can check that order by its own governors. It needs a new kind of payload, and all the orders before that one |

**Until then,** take a backup after adding a subnet, and keep the former delegate's key until there is one from after the handover.

**Test.** `a_subnet_that_goes_back_to_before_its_only_peer_was_added_takes_no_order_of_retired_governors`, which is expected to fail.
