# Bug 730: a refresh overwrote the last backup of another chain

**How it showed.** The tester of the operator's tools restored a subnet from the weekly backup. The scheduled refresh of the nightly one then replaced the only copy of saved calls.

**Cause.** A refresh compared only heights.

**Fix.** It applies rule `catch-up.same-chain` before it writes its manifest: the held block must not be dated in a gap of the fetched state's chain, and one height must have one header.

**Test.** `backups::a_refresh_keeps_a_backup_of_another_chain`.

**Cost.** The refusal comes after the download. We did not ask the source for a proof first, since the fetched state holds the row anyway.

**What remains.** A chain remembers only gaps of 2 s or more, and 256 of them. A backup whose checkpoint does not open at all is refilled from any chain.

## The second fix

Both are closed. A refresh checks each maker's last block by [incarnations](../incarnations.md).

Refusing every backup that does not open would have broken the promise that a refresh repairs rot, since a flipped bit in the root is enough. So the header and those blocks are also kept in the file `state-chain-tip`, under a hash. If the state does not open,
that file decides, and without it the refresh is refused. A missing manifest was worse than a damaged one: opening the state deleted all its segments before anything was checked.

**Test.** The same test no longer waits 3 s before the restart, and goes on to flip, empty and remove the manifest, with and without a tip. It replaces the script `bug_730`, which was expected to fail.

**Cost.** One small file. A backup of version 13 that is already too damaged to open cannot be refreshed, and needs a new folder.
