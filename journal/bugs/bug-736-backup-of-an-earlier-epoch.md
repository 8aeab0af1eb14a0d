# Bug 736: a backup from before a handover could not restore a whole subnet

**How it showed.** The tester of the operator's tools restored every node from a backup that predated an upgrade by order. Both commands succeeded, and all nodes stayed behind without a word.

**Cause.** A node never signs for an earlier epoch than its key folder's, and nobody had the blocks between the backup and the handover.

## What came first

`tess restore` refused such a backup, unless a member answered that had executed the handover. The manual had the operators keep their old safe copies until a new backup verified.
Once those were destroyed, as the security of old shares demands, every earlier backup was useless to a subnet that had lost all of its disks.

This page said that carrying such a state into the new epoch needs a handover that no old quorum has certified. That was wrong. Every key folder has the certified last block, and consensus already starts from its child.
Only execution was missing: a way from the backup's state to that child.

## The fix

Rule `epoch.skipped`. The epoch's first block is empty, so the replicas execute it directly on the older state, with the epoch's row replaced. Heights jump. The signer and consensus are unchanged.

The hard part is when to do that. A node with an old state and a new key folder is usually just behind, and must fetch a snapshot.

| Option | Verdict |
|---|---|
| Let the nodes go back an epoch | It breaks `epoch.entered`, and the shares are gone |
| Have `tess restore` write a state of the new epoch | A checkpoint needs a certificate, which would take a ceremony |
| Rewrite the rows whenever a restored state is loaded, as migrations do | Not built. Nodes with different backups would diverge, and all would stand at the same height in consensus, so they would outvote a survivor that lags. A node that learns of the epoch only from its peers would miss it |
| The same, and wait while a peer's state is higher than the backup | Not built. It is safe, but a survivor that missed the handover then stops the subnet until the operator gives up its calls |
| **Members report the last header that they can reach, and skip once all agree** | Chosen. It needs no record of the decision: a node that restarts before its next checkpoint is stranded again, or fetches a snapshot |

What each part is for:

- **Over f members must have begun on a backup.** Otherwise a subnet whose nodes all restart, and each lack some batch for a moment, could give up saved calls. The mark `from-backup` lasts until the log leads on from a checkpoint.
  `restored` could not serve, since the operator deletes it to end the wait for a member that is gone.
- **All must name the same header,** and not merely none a higher one. A survivor whose checkpoint is damaged has no state to name, but its log may lead on from the backup.
- **A survivor's log counts.** Its newest calls are past its last certificate, and consensus in the new epoch replays none of the old one's records. So a start takes the newest proof of finality from those, and shows it to stranded peers.
  They check it with the old members' keys, fetch the blocks below it, and execute them. Without the check, a liar could bring in false stream slices.
- **The last block is not an ancestor of the new chain,** but every start puts it in the block store. A wiped node would have stopped with "another chain". So that check ignores a last block that is known only from its proof.
- **A node that holds the true state of the handover** sees the new chain's blocks follow on from its own, computes other roots, and would have repaired itself over the last copy of the lost calls. After a wrong root it now demands the snapshot's ancestry, and stops.
- **An order that is not above the present epoch fails.** The restored state has forgotten the order that led to its epoch. Taken and activated again, it would have left a handover under way for ever, and blocked every later one.

**A slip.** The first build kept asking for the last block's batches after the skip. The pool's own check of consistency caught that, in the survivor's test.

**Tests.** `earlier_epochs::`, on real nodes: a backup that is two epochs old, with a restart, a wipe and further restores afterwards; one from between the order and its handover; a newcomer; different backups; a survivor of the later epoch; one that missed
the handover, before and after it has learned of it; members that were given up and return; the old order; and calls across subnets after `realign`. `a_backup_of_version_15_restores_a_subnet_whose_member_this_release_has_replaced` uses that release's archive.

**Cost.** One message, and about 3 s more for such a restore. A single node can now be restored from an older backup without reaching any peer.

**Limits.** A backup of a chain that the subnet had left by an earlier restore is refused if it is newer or higher than the handover, since neither heights nor dates can go back.
If the lost orders are not at hand, the governors must use up their numbers before the next change of epoch.

The first limit is open. Ending it needs a chain that can begin above all lost heights, and so a new base for the signer. `a_lost_chains_backup_restores_a_subnet_that_has_since_renewed_its_shares` is expected to fail.
