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

## The second fix

A log now keeps each segment open. After every sync it looks whether the oldest or the newest has lost its name, and if so writes again all that have, before it reports that sync. So a running node loses nothing.

**Considered.** Stopping the node is simpler. But a job that runs on every machine would then stop them all, and close the last handles to the calls since the checkpoint.

**Test.** `segments_that_are_removed_under_an_open_log_are_back_after_the_next_sync`.

**Cost.** Two `fstat` calls for each sync, and one descriptor for each 8 MiB of log.

**Limits now.** If only the newest segments are removed while a node is stopped, its disk still looks like an old one. Segments that are moved within the file system are not written again, and must be put back.

## The third fix

Each segment now has an empty file, `has-voted-N`, which replaces the single mark. It is created after the segment's first sync and before that sync is reported, and removed just before the segment is pruned.
A marked segment that is gone or empty is *missing*. The node has lost its log unless a later segment holds a signer's mark, since rounds only rise.

| Option | Why not |
|---|---|
| One file that names the newest segment | It misses the loss of the segment before a new one that holds only batches. The newest could also never be pruned, and the `Disk` trait has no rename |
| Any missing segment loses the log | A job that clears only old files on every stopped node would take down a subnet that has all it needs |
| A closing record that names the next segment | The next has no file until its first sync, so a crash would look like a loss |

Three things had to change with it.

- The rule of [bug 1322](bug-1322-logs-put-back.md) cleared `lost-its-log` at any signed header, and the older segments have those. It now also needs no segment to be missing.
- New segments are numbered past the missing ones, so files that are put back replace nothing.
- Pruning leaves a missing segment's mark, which goes only once the node has joined. Otherwise putting back just the older files would have cleared it.

**Wrong guess.** We first left emptied files out of the log. `an_old_segment_that_lost_its_end_is_damage_until_it_is_pruned` showed that they must still count as damage.

**Tests.** `any_segments_that_are_removed_or_emptied_are_missed_until_they_are_back_or_forgotten` tries every subset of four. `a_power_cut_at_any_step_leaves_no_segment_missing_and_none_with_a_synced_record_unmarked`,
and the simulator's `nodes_that_have_all_lost_their_newest_segments_serve_no_old_state`.

**Cost.** Two more syncs of the folder for each 8 MiB of log, one of them before a vote. We did not measure it.

**What remains.** A folder that loses the marks with the segments, or only the end of its newest file, is an old disk byte for byte. That is within [the fault assumption](../../SECURITY.md#the-fault-assumption) for f nodes, and a restore for more.
