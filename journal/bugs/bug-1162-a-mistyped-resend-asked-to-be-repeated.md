# Bug 1162: a mistyped `tess resend` exited with 4

**Found by** the tester of the clients, who tried [one record for each call](../one-record-for-each-call.md). No release had it.

**How it showed.** A script that resends while the exit code is 4 never ended.

**Cause.** The fix of bug 825 made every early error an unknown outcome.

**Fix.** A name that is not kept, a folder with no network and a pass that is not hex exit with 2, a mistake on the command line.

**Test.** `call_endings::a_mistyped_resend_does_not_ask_to_be_tried_again`.

**Cost, and what else was considered.** None. The last release gave 1, which scripts take for a call that cannot run. That is wrong for a call that is no longer kept because it has run.
