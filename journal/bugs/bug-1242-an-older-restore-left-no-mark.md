# Bug 1242: nodes that an older `tess` had restored still outvoted a survivor

**How it showed.** The tester of the operator's tools upgraded a subnet by an order, and left `tess` at version 13, as the manual allows. That program restored three nodes beside a survivor. They certified 5 where 505 had been saved.

**Cause.** The fix of [bug 732](bug-732-restored-nodes-outvoted-a-survivor.md) relied on a mark that only the new `tess restore` writes.

**Fix.** The node writes the mark itself when it first takes over a folder that shows a restore: a state without a log, which either has no version or was handed over, or a handed folder whose state is already of the new version.
An upgrade discards the log, so a crash in it would look the same. It therefore keeps the file `upgrading` meanwhile.

**Test.** `upgrade::tests::a_restore_by_an_older_release_is_known_without_its_mark`, which cuts the takeover at every step. The simulator's restores are such bare states, so they now follow rule `start.restored` too.

**Cost.** Two more syncs of the folder at an upgrade.

**Wrong guess.** "A state, no log and no version" misses the tester's own case. We stopped a real older node between its handover and the new release: it had added its version and `handed-to-N`, but no log.
Marking every node that hands over before its last block would be simpler, but two such nodes of four would then wait for good if a third died.

**What remains.** If the older `tess` restores, and a quorum's key folders also predate the switch, version 13 serves that state itself, as in [bug 733](bug-733-old-release-served-a-restore.md). No code of this release runs then. The manual says to restore with the newest program.

## The second fix

No code of this release runs then, but its data is read. A block now names its maker's [incarnation](../incarnations.md), so version 13 cannot decode the last block of a newer state, and stops as it opens the folder.
We tried that on real processes, with old and with present key folders: version 13 served nothing, and version 14 then served the whole backup from the same folders.

**Test.** `version_13_can_read_its_own_blocks_but_no_later_one`.

**Cost.** A newer state that version 13's `tess` restored is no longer handed over by that program, whose error does not say why. It must be started with the new one.

What is left lies in version 13's program alone, and is a step in [the changelog](../../CHANGELOG.md#founding-backups-and-restores).
