# Bug 1543: version 13's `tess` could not refresh a backup that the new one had touched

**How it showed.** The tester of upgrades refreshed a backup with the new program. The nightly job, which ran the installed one, then failed each time.

**Cause.** Version 13 takes a folder for a node's if any name there does not begin with `state-`, and we had added such names.

**Fix.** They now begin so too.

**Test.** Two more lines in `a_refresh_that_cannot_write_its_proof_leaves_an_older_backup_whole`.

**Cost.** A refresh by version 13 deletes those files, and leaves a backup of that version, with its limits. The manual says to back up with the new program.
