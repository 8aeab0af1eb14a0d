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

## The second fix

The further input was the program itself. `tess restore` now always marks the folder with its own version, or with a later one that the backup or the key folder shows. The guess, `may_have_upgraded`, is deleted with both of its tests, and so is `is_staged`.

We had rejected this because the new `tess` could then not restore a network that still runs an older release. That network has its own `tess`, and the manual already said to use it. A wrong choice now costs a refusal by the old node, and no data.

**Test.** `nodes_restored_from_version_13_wait_for_a_silent_survivor_that_has_upgraded` upgrades version 13's archive, saves a call, stops all nodes, and restores three from the old backup. Their folders must name this version, and the call must survive.

**Gain.** A restore no longer waits out the timeout for silent members, unless the node has entered a later epoch.

**What remains** lies in the older programs: version 13's `tess` restores without any mark, and those of 14 and 15 still guess. The changelog has the step.
