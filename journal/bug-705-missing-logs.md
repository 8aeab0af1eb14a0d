# Bug 705: nodes whose logs were removed served an old state, with no alarm

**Who found it.** The tester of users' reports, on real nodes.

**How it showed.** The files `log-*` were removed under all running nodes, as a job that clears old logs might do. Five more calls were saved. After a restart the subnet went on from its checkpoints, and gave an order's number out again.

**Cause.** A missing log was taken for an empty one, since a restore and an upgrade both leave a checkpoint without a log.

**Fix (rule `start.joining`).** Before a node first serves, it creates the empty file `has-voted`. Only an upgrade removes that, with the log. A start that finds the file and no record logs an error, and joins as on an empty disk.
So such nodes come back beside f + 1 that hold the chain, and cannot start each other.

The file `protocol-N` could have told the same. But it is written before the first record is, so a power cut just after an upgrade would have stopped a sound subnet.

**Tests.** The simulator's `nodes_that_have_all_lost_their_logs_serve_no_old_state` and `two_nodes_that_have_lost_their_logs_come_back_beside_two_that_have_not`.

**Cost.** One empty file. A subnet that has lost every log stays down until it is restored from a backup.

**Limits.** A running node does not notice that its open segment was removed, so it goes on confirming calls. If only the newest segments are removed, the disk looks like an old one.
