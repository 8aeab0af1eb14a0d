# Bug 1540: version 13 ran what the new `tess` had restored, and outvoted a survivor

**How it showed.** The tester of upgrades restored three nodes of four from a backup, and with key folders, from before an upgrade. The installed program was still version 13. It certified 1005 where 1505 was right.

**Cause.** The folder was marked with the backup's version. Version 13 knows nothing of waiting for survivors, and cannot even connect to one of version 14.

**Fix.** For an older backup, `tess restore` asks the members which version they run, and goes by the majority of those that hold a state. If none answers, it goes by whether its own release is staged for the node.
It then marks the folder with its own version, says so, and the installed program hands over.

**Test.** `an_older_backup_is_left_to_its_own_release_only_if_nothing_speaks_for_an_upgrade` holds the decision. The whole story needs the real version 13, so only the tester's case shows it.

**Cost.** A subnet that is lost whole between staging a release and activating it comes back on the new one, unless the older `tess` restores it. A member that is silent holds up such a restore for the timeout.

**Considered.** Always marking the program's version is simpler, but the new `tess` could then not restore a network that still runs 13 ([bug 1240](bug-1240-a-stale-mark-stopped-an-upgrade.md)).

**What remains.** Backup and key folders predate the upgrade, no survivor answers, and the new release is not staged. Nothing then differs from a network that never upgraded.

**The test of what is left.** `an_older_backup_is_not_left_to_its_own_release_while_an_upgraded_survivor_is_silent` is expected to fail. It shows only the decision. The test above demands the opposite of the same inputs, so a fix needs a further input.
