# Bug 35: an interrupted backup made the last good one unusable

**How it showed.** `tess backup` leaves an empty manifest if it is killed, or its disk fills, just after creating that file. `tess verify` and `tess restore` then said that the backup was damaged.

**Cause.** They refused a folder with any damage, though manifests take turns between two files so that the last whole one survives.

**Fix.** They refuse only if no checkpoint is sound. Otherwise they use the last whole one, check every piece against its certificate as before, and warn. `--json` has the reason
as `passed_over`. The next backup that succeeds clears the torn file away.

**Test.** `repairs::a_backup_stays_whole_until_the_next_has_succeeded`, which now also restores from that folder and refreshes it.

**Cost.** None.

**Independent attack.** `tess backup` was killed at each of its writes, syncs, removals and opens in turn, 161 times over three refreshes. Each time the folder could be verified, and the next backup mended it.
With a state of 96 MB, which is spilled as it is fetched, eleven more backups were killed, and the last good one could be verified after each of the eight that were refreshes. Seven real nodes also got over a node that started on half a
restore, a restore that was run again, and a backup and a restore in an outage of 350 rounds, each followed by a power cut.
