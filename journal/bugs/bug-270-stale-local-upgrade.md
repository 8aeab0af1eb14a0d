# Bug 270: `tess up` finished an upgrade that had gone stale

**How it showed.** An independent attempt to break the fix of [bug 214](bug-214-local-networks-could-not-upgrade.md) stopped an upgrade after it had written the new folders, and before it had moved any into place.
The older release could still run on that network, and saved more calls. The next upgrade moved the folders that it found ready into place, and those calls were gone from the network, though not from `data.before-10`.

**Fix.** New folders are thrown away and made again unless one has already been moved. They bear the new version's mark from the start, so once one is in place the older release refuses to run.
A second upgrade of the same folder keeps the first one's `data.before-10` under a number, where it used to fail.

**Tests.** In `old_data::local::`: `an_upgrade_that_moved_no_folder_is_made_anew`, `upgraded_folders_bear_the_new_version_before_any_node_starts` and `a_folder_that_went_back_to_copies_of_its_old_data_is_upgraded_again`.
