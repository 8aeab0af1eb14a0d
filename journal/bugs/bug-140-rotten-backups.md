# Bug 140: `tess backup` reported success for a damaged backup, and never mended it

**How it showed.** A tester of the operator's tools found it. After one bit of a backup had flipped, every refresh said that the folder held the state, and none of them could be restored.

**Cause.** A download takes over any subtree of the folder whose hash matches, without reading it. A node has its scrub for that ([bug 33](bug-33-rot.md)), and a backup had nothing.

**Fix.** A copy into a folder that was not empty drops the folder's files from the cache, and reads the whole new state before it writes the manifest. That covers what an interrupted backup
or restore had fetched, too. If this or any other read finds damage, it keeps the sound records of the last checkpoint as a node does (rule J11), fetches the rest, and reads it all once more.
It then warns, and `--json` has the reason as `mended`. If the second reading finds damage as well, it fails, and leaves the last checkpoint as it was.

**Tests.** `repairs::a_refresh_mends_a_backup_that_has_rotted` and `a_backup_that_is_resumed_mends_what_has_rotted_meanwhile` both failed without the fix.

**Cost.** Each refresh reads the whole backup from its disk, where it used to read only around the changes. One that finds damage reads it up to three times, and fetches again what it had fetched so far.

**Independent attack.** In a second tester's 63 rounds of random damage and killed refreshes, every refresh that was left alone succeeded and verified.
