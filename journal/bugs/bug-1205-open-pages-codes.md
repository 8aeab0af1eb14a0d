# Bug 1205: a page that was open during the upgrade showed codes that never admit

**Found by** the tester of the box office's fixes. After a restore, version 13's page made new codes and showed them. The gate said "Wrong code".

**Cause.** The fix of [bug 871](bug-871-restore-revived-codes.md) changed what a hash means, and left `recode`'s types as they were.

**Fix.** `recode` names the `held_since` that its codes are for, and the cell refuses any other. The old page's call now fails, and it says to reload.

**Test.** `old_codes_stay_void_when_the_account_returns_to_the_key_that_made_them`.

**Cost.** None.

**The tester's script cannot judge this fix.** It waits for the old page to show a code, and that page now shows none. Its replacement demands that the page either shows a code that admits, or says to reload and then does.
