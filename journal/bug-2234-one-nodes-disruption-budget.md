# Bug 2234: one node's manifests let a drain stop the whole subnet

**Found by** a test that was written for an untried suspicion.

**How it showed.** `tess manifests --nodes 0.3` prints `minAvailable: 0` for a subnet of four. It was not applied to a cluster.

**Cause.** The budget counts the nodes that were named, but its name and selector are the whole subnet's. The manual applies one node at a time, so each replaces the budget with 0.

**Fix.** Not fixed.

**Options that were weighed, and not built.** Counting all members would block every drain in a cluster that hosts only some. `maxUnavailable: 1` needs no count, but each node has its own StatefulSet, and an evicted pod may drop out of the expected total until it is made again. That needs a trial on a cluster.

**Test.** `one_nodes_manifests_keep_the_subnets_disruption_budget` is expected to fail.

**Cost and what is left.** The budget is right if `--nodes` names all of the subnet's nodes in that namespace.
