# Bug 763: a read-only file of old shares was only unlinked

**Found by** the tester of epochs. With mode 400, and a node that was not root, the bytes stayed whole after a handover, and `tess_old_shares_kept` was 0.

**Cause.** A failure to open the file for writing was ignored on purpose, so that the name at least went.

**Fix.** The node owns every secret that it can read, so it makes the file writable first. Any other failure comes before the unlink. The file then stays, and the alert names something that the operator can find.

**Test.** `a_read_only_file_of_old_shares_is_overwritten`. Its thread drops its capabilities, since root would pass without the fix. **Cost.** None.
