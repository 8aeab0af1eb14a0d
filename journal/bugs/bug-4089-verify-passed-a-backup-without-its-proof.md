# Bug 4089: `tess verify` passed a backup that had lost its epoch's proof

**Found by** a tester, once, with three smaller faults.

**How it showed.** The check said nothing, though other subnets may not hear a subnet that is restored without that proof.

**Cause.** A missing proof was taken for a backup of version 13, which kept none.

**Fix.** `tess verify` fails unless the state is that old. So does `tess backup`, if its source has no proof to give. A restore still takes such a backup.

After an upgrade by hand, `tess status` no longer offers to activate the release that the subnet runs. The manual now says that going back from a local upgrade needs the heights that `tess` has seen to be forgotten. It also says that an order which an epoch has passed exits with 3. That stays, since a new order with too low a number ends alike, and its signers must know.

**Test.** A step of `a_refresh_that_cannot_write_its_proof_leaves_an_older_backup_whole`. The status has no test.

**Cost.** A subnet whose nodes all lack the proof gets no backup that succeeds until it renews its shares. The folder holds the state all the same.
