# Bugs 4641 to 4645 and 4647: what became of a log that an upgrade had discarded

**Found** by a tester of the operator's tools, against [bug 4520's fix](bug-4520-an-upgrade-discarded-a-lost-log.md). In each case 505 had been saved.

| Bug | How it showed | Cause |
|---|---|---|
| 4642 | A survivor had missed an upgrade, and the other disks were restored from before it. All served 5, and the survivor could delete its old files | It took the restored peers for upgraded ones, and then reported its checkpoint as all that it had. The backup's state records no restore |
| 4641, and a part of 4640 | A lost disk deleted its old files | The restore had left no record, under version 17 or after a prompt `realign` |
| 4647 | The same | Its checkpoint was of the last block of an *earlier* epoch, and only "last" was checked |
| 4643 | A node said that its folder was intact, and "Two chains" gave 15 for 515 | The log was only in `set-aside-1` |
| 4645 | That folder could not be kept by the manual | Key folders and other subnets led the older release into the upgrade's epoch again |
| 4644 | In "Two chains", the kept node entered the other chain's epoch without shares | Only the copies were marked as restored, so it alone did not wait for shares |

**The kind.** The fix of 4520 inferred from other signs whether the log mattered, since it would not read the log. It took the absence of a record for proof.

| Option | Verdict |
|---|---|
| Also count `cleared_restore`, and record more forks | Narrower cases would stay, such as disks that go back to snapshots |
| Keep the files if the chain has stood still for 5 s since the checkpoint | It needs no record. But every outage would raise a false alert, and 4642's peers could not tell a survivor that has more from one that has not |
| The old release writes a checkpoint of all that it has executed | Best, but a checkpoint needs a certificate, which a log lacks for its last blocks. Nor would it help a released version |
| **Read the old log's newest final block, and look for it in the new state** | Chosen. It is the check of `catch-up.same-chain`. The objection had been older formats of the log, but one that cannot be read simply keeps its files. Those of versions 17 to 19 can be |

That alone failed the drill `changes`, whose next release has another form of log: a node that had only missed the upgrade raised the alert. So the older release now notes the block as it hands over.

Until a state is as high as that block, the node reports to no skip, and a folder with its mark refuses to be `restored`. The operator then gives the calls up with an empty folder, or keeps them by new steps of repairs.md.
We first meant to treat such a node as empty (`start.joining`). With f liars at an upgrade, over f honest nodes can be left behind, and could then never join.

4644 and 4645 needed other steps, and no code: the kept node is marked as restored too, and an older release's chain is started while the other subnets are stopped.

**Tests.** The simulator's `left_behind::` stories, `only_the_last_block_before_this_version_shows_that_nothing_follows`, and `a_folder_whose_log_an_upgrade_has_discarded_cannot_be_kept_as_a_chain`.
The new steps were played once each on real processes of version 19, with one subnet and with two, through to a call between them. CI has no older program, so it does not play them.

**Cost.** A node that has missed an upgrade reads its log once more. The mark `left-behind` now holds a block. A survivor's calls still cannot be carried into the new version unattended.
