# Bug 4580: a node that caught up under large calls filled its disk (partly open)

**How it showed.** A tester wiped a node whose syncs took a second, while clients sent 15 MB of calls a second. The state had 160 MiB and the disk 1 GiB.
The node's spool of calls grew past 860 MiB, and the download's next write stopped it.

**The cause.** The spool's only bound was 1 GiB since the last true piece. Nothing in it looked at the free room.
The simulator could not have found this, since its disks did not count files that have no name. They now do, for as long as those are open.

## The same mistake elsewhere

We listed all that a node writes while it is behind, and wrote a story for each, on disks of three or four states. Each stopped a node.

| What | Its bound was | Now |
|---|---|---|
| The spool | 1 GiB without progress | Half of what is free. The oldest file goes first, and also before the log or a checkpoint needs its room |
| Calls that it votes for during a download | 256 MiB, or a quarter of the memory budget | Also half of what is free |
| Calls that it executes without a certificate | The same | The same, by rule `flow.disk` |
| Calls that it replays after a snapshot | None | The same rule. It then fetches a later snapshot |
| The partial tries of a repair | Four states | Only the current one on a nearly full disk, if f + 1 peers offer its root |
| Its peers' calls for blocks that lost meanwhile | None | [Bug 4740](bug-4740-blocks-that-lost-filled-the-log.md) |

**The replay was a surprise.** With the spool bounded, a node adopted its snapshot, logged 80 MiB in two seconds, and stopped, though it wrote checkpoints meanwhile.
We first guessed that pins held the log, since a replay gets a certificate only every 5 s, and dropped them sooner. That changed nothing, and is gone.
A replayed batch shares its segment with records of the present round, so none can be pruned before the replay reaches that height. The count therefore goes by the height that was final when a batch was logged.

| Option that was not taken | Why |
|---|---|
| A full spool refuses the newest calls | With a gap the node needs a later snapshot anyway, and only the newest calls lead on from that. Calls for abandoned targets would hold the room |
| Only the log's thread trims the spool | Its syncs may be slow, or it may have no job, while a download goes on writing |
| Stop a replay by the size of the whole log | On a tight disk the log is usually larger than what is free, so a short lag would cause a download. After a restart, replaying the log is what frees it |
| Log replayed batches in files of their own | It needs no second snapshot, but changes the format and the recovery |
| A repair always gives up earlier tries | If all disks are damaged, each peer has a root of its own, and the tries together are what mends them |

**The tests** are in the simulator's `tight_disks`. Each stops a node without its part of the fix, and passed with seven seeds:
`the_calls_that_a_wiped_node_keeps_during_a_long_download_leave_room_for_the_state`, `so_do_those_of_a_node_with_an_old_state`, `so_do_those_that_a_node_votes_for_meanwhile`,
`a_node_that_gets_no_certificate_does_not_fill_its_disk_with_its_log` and `the_repair_of_a_damaged_state_under_load_does_not_fill_the_disk`. The spool has three of its own.
In the tester's script the spool stayed under 330 MiB, and the node came back.

**The cost.** One `statvfs` each time that the log's thread wakes. A node whose missed calls pass a third of its room fetches a further snapshot, of what has changed.
If even that takes longer than its room lasts, it stays behind until the load eases. The spool's last file, of up to 64 MiB, used to stay for the life of the process, and is now emptied.

**What is left.** A node logs each block's own record while it downloads, and prunes only below a checkpoint. By calculation that is 1.2 kB for each block of 13 nodes, so 1 GB in half a day.
Pruning below a state that it does not have would drop what may be the last copy of a saved call. It would have to stop following consensus instead, which was not tried.
`the_log_of_a_node_whose_download_never_ends_stops_growing` is expected to fail.
