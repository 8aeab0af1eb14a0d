# Bug 4520: an upgrade discarded the log of a lost chain's disk

**Found** by an engineer, while looking for [bug 4463](bug-4463-a-lost-disk-was-written-over.md)'s mistake elsewhere, and then shown on real processes.

**How it showed.** A subnet of version 18 was restored, and later upgraded. A disk of the lost chain turned up, with five saved calls in its log and none in its checkpoint, and was started with the present key folder.
Within seconds it served the other chain, with no warning, and the calls were gone. Without the upgrade it stopped, and "Two chains" brought them back.

**Cause.** A node that cannot reach the last block switches all the same, and the next release discards its log (`epoch.release`). `catch-up.same-chain` then had only the checkpoint to compare, which both chains share.
The old release could not have asked first, since it has no link to peers of the new version.

| Option | Verdict |
|---|---|
| The old release sets its files aside before it switches | Every node that was down at an upgrade would fetch a whole state, and raise an alert that stays. And version 18 has been released |
| The new release reads the old log, and compares its newest block | It must then know every older format of the log, which is what discarding it avoids |
| **Keep the old files under second names, until a later state shows no restore since their checkpoint** | Chosen. It takes no room but the log's, and the node still fetches only what has changed |

Every node keeps them at first, since only the opened state says whether its checkpoint is of the last block. If it is, they go at once.

**Tests.** `a_lost_chains_log_is_kept_though_its_node_switches_to_the_next_release`, and `a_node_that_has_only_missed_an_upgrade_keeps_no_old_files`.

**Cost.** A switch makes a link for each file, and copies the manifests. On a file system without hard links it copies the whole folder. Two new marks, `left-behind` and `lost-nothing`.

**What is left.** The node goes on in the other chain, and only the alert tells of the old one.

A tester then broke this fix in five ways, and [the option that we had rejected](bug-4642-an-upgrade-discarded-a-survivors-calls.md) replaced it.
