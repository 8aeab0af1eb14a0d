# Bug 736: a backup from before an upgrade restored, and never served

**How it showed.** The tester of the operator's tools restored every node from a backup that predated an upgrade by order. Both commands succeeded, and all nodes stayed behind without a word.

**Cause.** A node never signs for an earlier epoch than its key folder's, and nobody had the blocks between the backup and the handover.

**Fix.** `tess restore` refuses such a backup before it writes anything, unless a member answers that has executed the handover. The manual's steps for an upgrade end with a backup, and it says what to do if there is none.

**Test.** `restores::a_backup_of_an_earlier_epoch_is_restored_only_while_a_member_has_a_later_state`. The tester's case names version 13 as the new one, so we ran a copy with both numbers raised.

**Cost.** Restoring one node from such a backup needs a peer's API port.

**Considered.** Always refusing would have taken away the quick start of one node. Letting the nodes go back an epoch would break rule `epoch.entered`.

## The manual's steps

They had the operators replace their safe copies and only then take a backup, so in between nothing could restore the subnet. They now keep the old copies until a new backup verifies.
`a_backup_from_before_a_resharing_serves_with_the_safe_copies_of_its_time` shows that the old pair serves, in a network of one subnet. No code changed.

**What remains.** Once the old copies are destroyed, backups from before the resharing cannot restore a whole subnet. Carrying such a state into the new epoch needs a handover that no old quorum has certified, and we did not build one.

**The test of what is left.** `a_backup_from_before_a_resharing_restores_a_subnet_that_has_only_its_new_keys` is expected to fail. It stops at the refusal, so a fix must extend it to show that the subnet serves.
