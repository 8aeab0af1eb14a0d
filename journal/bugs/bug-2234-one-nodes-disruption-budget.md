# Bug 2234: one node's manifests let a drain stop the whole subnet

**Found by** a test that was written for an untried suspicion.

**How it showed.** `tess manifests --nodes 0.3` prints `minAvailable: 0` for a subnet of four. It was not applied to a cluster.

**Cause.** The budget counts the nodes that were named, but its name and selector are the whole subnet's. The manual applies one node at a time, so each replaces the budget with 0.

**Fix.** The budget counts the named nodes, and every other member whose peer address names a service in the same namespace.

**Options that were weighed, and not built.** Counting all members would block every drain in a cluster that hosts only some. `maxUnavailable: 1` needs no count, but each node has its own StatefulSet, and an evicted pod may drop out of the expected total until it is made again. That needs a trial on a cluster.

**Test.** `one_nodes_manifests_keep_the_subnets_disruption_budget`.

**Cost and what is left.** It has not been applied to a cluster. Members that are known by other addresses count only if `--nodes` names them.
