# Bug 1201: a sign-in from a page that was open during the upgrade was thrown away

**Found by** the tester of the box office's fixes. The sign-in worked, the page reloaded into the new release, and that abandoned the key. Neither device had the account.

**Cause.** The fix of [bug 1022](bug-1022-card-on-a-strangers-account.md) took any key without a note for a stranger's sign-in, and version 13's page writes no notes. We had thought of old keys in the old cell, and not of an old page with the new cell.

**Fix.** That page added a key only to sign in, so a key without a note that is not the oldest keeps its account, and gets its note.

**Test.** `keys.test.ts`.

**Cost.** None.
