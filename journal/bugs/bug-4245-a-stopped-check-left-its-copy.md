# Bug 4245: `tess verify` left its copy of the state when it was stopped

**Found by** a tester.

**How it showed.** Each Ctrl-C or SIGTERM left up to a whole state in the temporary folder.

**Cause.** Only the end of the check removed it.

**Fix.** The check runs on another thread, and the command removes the folder on either signal, as `tess export` does.

**Test.** `a_check_that_is_interrupted_leaves_no_copy`.

**Cost.** None. SIGKILL still leaves it.
