# Bug 707: a node that fetched snapshots wrote no checkpoint

**Found by** the tester of the core, on real processes.

**How it showed.** A node whose syncs took 400 ms returned to a subnet that wrote 7 MB a second. It adopted a state, and 60 s later had still saved none. It cannot serve without a checkpoint, and a restart would have lost its progress.

**Causes.**

1. A download's spills and the checkpoints share one writer. When a spill ended, the download was advanced first, and had always fetched enough for the next.
2. The worker kept only the highest height at which a checkpoint was wanted. Consensus goes ahead of a download, and then asks for a checkpoint of that download's state. That put off every earlier one, also those that memory called for, until the download ended.

**Fix (rule `checkpoint.turns`).** After a download's spill, a checkpoint that is due goes first. After a checkpoint, the download does. Each wanted height counts by itself.

| Not built | Why |
|---|---|
| Checkpoints always go first | A replay on a slow disk always has one due, so the download that would end it could stand still |
| Fetch nothing until the adopted state is saved | A subnet that needs the node would wait for its disk |

**Tests.** In `repeated_snapshots::`, `a_node_on_a_slow_disk_saves_one_snapshot_before_it_has_fetched_the_next` was the expected failure. `a_snapshot_is_saved_though_the_next_download_never_ends` is for the second cause.

**Cost.** On a slow disk a download waits for the checkpoints between its spills. A disk that writes more slowly than the state changes still cannot keep its node current.

We had guessed that [bug 620](bug-620-snapshots-that-gain-no-ground.md) was the same. It is not: the drill `cold-state` still showed it with only this fix.
