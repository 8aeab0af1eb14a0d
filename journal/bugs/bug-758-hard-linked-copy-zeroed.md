# Bug 758: `tess reshare` zeroed a hard-linked copy of the identity

**Found by** the tester of epochs. A copy of `identity.json` that `cp -al` had made was all zeros after a resharing, voting and link keys included, before anything was activated.

**Cause.** To erase shares, the node replaces or unlinks their file, and then overwrites the old one through an open descriptor. It took the name that it had removed for the only one.

**Fix.** A file is overwritten only if it has no name left. A hard link is a copy like any other, and SECURITY.md already says that copies keep old shares. The count of links is read again after the unlink, since a backup may be running.
The same function erases the files of the key folder, so their copies are safe too. A symbolic link in that folder would have looked like another name, so its target is unlinked as well.

We considered raising `tess_old_shares_kept` for such a file. A plain copy raises nothing, and the alert could name no file for the operator to remove, so we did not.

**Tests.** `a_hard_linked_copy_outlasts_the_erasure_of_its_original` and `shares_behind_a_symbolic_link_are_overwritten`. **Cost.** None.
