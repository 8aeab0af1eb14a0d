# Bug 1044: a retired owner's key still issued passes

**Found by** the tester of networks that change.

**How it showed.** After `tess passes require` and a handover, the old key's new passes admitted callers, and the new owner's did not.

**Cause.** The policy holds a copy of the owner's key, and neither a handover nor a recovery looked at it.

**Fix.** Both replace an issuer that had a say and loses it. The new delegate takes its place, or else the first new owner, and `show` says so. We weighed a policy that means "whoever is the delegate". It would not help the stored policies, and leaves a tenant without a delegate closed to all callers.

**Test.** `a_key_that_loses_its_say_issues_no_more_passes`, in place of the script `bug_1044`.

**Cost.** The retired key's passes end at the handover. A key that was retired before version 14 cannot be told from an issuer that was chosen, so that tenant must run `tess passes require` once.
