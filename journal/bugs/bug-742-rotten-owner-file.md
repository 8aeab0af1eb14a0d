# Bug 742: one bad bit in `owner.json` made a sound backup unusable

**How it showed.** The tester of the operator's tools flipped that bit. Both a refresh and `tess restore` failed, and advised an empty folder.

**Cause.** A backup was opened as a node's folder is, by its marker.

**Fix.** A backup's certificate says whose it is. If that is genuine and of the source's subnet, a refresh writes the marker anew.

**Test.** `backups::a_backup_outlasts_any_damage_to_its_owner_file_and_a_refresh_mends_that`, which also has a marker that parses but is wrong, and none.

**Cost.** None.
