# Bug 1541: nodes that were restored from an older backup stayed on version 13

**How it showed.** The tester of upgrades restored three nodes of four, with their present key folders, beside a survivor of version 14. No node served.

**Cause.** The folder was marked with the backup's version, though the key folder proved a later one.

**Fix.** It is marked with the later of the two. [Bug 1540](bug-1540-an-old-release-ran-a-restore.md) covers older key folders, and has the test.

**Cost.** None.
