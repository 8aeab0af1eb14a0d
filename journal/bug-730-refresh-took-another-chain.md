# Bug 730: a refresh overwrote the last backup of another chain

**How it showed.** The tester of the operator's tools restored a subnet from the weekly backup. The scheduled refresh of the nightly one then replaced the only copy of saved calls.

**Cause.** A refresh compared only heights.

**Fix.** It applies rule `catch-up.same-chain` before it writes its manifest: the held block must not be dated in a gap of the fetched state's chain, and one height must have one header.

**Test.** `backups::a_refresh_keeps_a_backup_of_another_chain`.

**Cost.** The refusal comes after the download. We did not ask the source for a proof first, since the fetched state holds the row anyway.

**What remains.** A chain remembers only gaps of 2 s or more, and 256 of them. A backup whose checkpoint does not open at all is refilled from any chain.
