# Bug 1045: `tess import --abandon` removed the pass policy that the tenant had

**Found by.** The tester of the operator's tools, on real processes.

**How it showed.** After an abandoned import, a stranger could call a tenant that required passes.

**Cause.** The import closed the tenant with a policy of its own, and abandoning it set none.

**Fix.** An import leaves the policy alone until its last part, after which it cannot be abandoned.

**Test.** `a_half_abandoned_import_takes_nothing_more_and_leaves_only_the_owners_pass_policy`.

**Cost.** None.

**What remains.** An import that version 13 began has overwritten the policy already, and abandoning it still leaves none.
