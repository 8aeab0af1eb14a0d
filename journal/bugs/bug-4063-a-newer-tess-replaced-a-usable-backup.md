# Bug 4063: a newer `tess` replaced a backup by one that its network could not restore

**Found by** a tester, who refreshed the backup of a network on version 16 with version 17's `tess`.

**How it showed.** The refresh exited with 0, and the old files were gone. Version 16's `tess restore` failed on the new format. Version 17's marked the folder with a version that the node refused.

**Cause.** A copy converts the folder to its own format, whatever release the source runs.

**Fix.** Before it opens the folder, `tess backup` asks the node's admin port for its protocol version, and refuses an older one. That holds for a new folder too, since such a backup would restore no node of that network.

The fetched state names its version with proof, but only once the download has ended, and by then a spill has replaced the manifest. A certified read needs a subnet that serves, and a backup must also work in a disaster. So the node's word is taken.

**Test.** `a_backup_of_a_node_that_runs_an_older_release_is_refused_before_anything_is_written`.

**Cost.** One more request. The refusal does not ask whether the two releases' formats really differ, so a backup machine must keep the older `tess` until the activation, as the manual has always said.
