# Bug 4061: after one interrupted refresh, each later one reported success, and the backup was refused

**Found by** a tester, who sent Ctrl-C to a refresh of 112 MB while it wrote.

**How it showed.** Later refreshes exited with 0. `tess verify` and `tess restore` failed with "has bytes whose manifest is lost. Refresh it", which did not help.

**Cause.** A download saves its progress every 32 MiB, and goes on appending to a segment that this manifest names. A kill leaves bytes past the manifest's end. The next run kept the segment, and neither appended to it nor cut it.
It then removed the mark that excused those bytes, and never made the check that a restore makes.

**Fix.** Once its own manifest is the only one, a copy cuts each segment to the size that this gives it. That also mends a backup which is spoilt already. And `tess backup` ends by opening the folder as a restore does, so any other
difference between the two fails the backup, and not the restore.

Cutting at the start of a refresh would be wrong. Such bytes are also the only sign that a later manifest has been lost (bug 729), and a refresh that is then refused must leave them.

**Test.** `a_refresh_that_succeeds_leaves_nothing_of_an_interrupted_one`.

**Cost.** A backup opens its manifest once more, and reads two rows.
