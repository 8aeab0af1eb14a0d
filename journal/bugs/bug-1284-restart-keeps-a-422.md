# Bug 1284: a restart let a call with old types use up its key

**Found** by the tester of the fixes to moves and the bridge. A request was signed with a module's old types, and the bridge was restarted while the call was open. Its key kept the 422.

**Cause.** The fix of bug 1026 freed the key only in the run that had signed the call.

**Fix.** Every call ends in one function, which frees the key. If the request is not at hand, or has been encoded twice already, those who wait get 503 and repeat it.

**Test.** `bridge::calls::a_call_with_old_types_that_outlasts_a_restart_leaves_its_key_free`.

**Cost.** None.
