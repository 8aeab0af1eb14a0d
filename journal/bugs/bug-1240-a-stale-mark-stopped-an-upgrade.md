# Bug 1240: the mark of a long-finished restore stopped a subnet at its upgrade

**How it showed.** The tester of the operator's tools restored a subnet of version 13 with the new `tess`, saved calls, and later upgraded it with one node of four down. The other three waited for it.

**Cause.** Version 13 ignores the file `restored`, and so never removes it. Version 14 believed it.

**Fix.** A takeover removes the mark if the older release has reached its stop or its last block. It does so before it discards the log, since a mark without a log means a fresh restore.
`tess up` believes the mark only on a fresh restore, or on a folder that the new version has taken over.

**Test.** `upgrade::tests::marks_that_an_older_release_ignored_end_once_it_has_reached_its_last_block`.

**Cost.** None.

**Considered.** Removing the mark from any older folder with a log. But the older release may log something just before it hands over a restore that it never caught up from, and that mark must stay.
