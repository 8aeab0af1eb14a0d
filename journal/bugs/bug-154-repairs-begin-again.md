# Bug 154: each restart during a repair threw the download away, and left it on the disk

**How it showed.** A tester of the operator's tools found it. A node that had lost a segment was killed during each download. It began again each time, and at the ninth start its disk, of six times the state, was full for good.

**Cause.** The files of a checkpoint that cannot be opened are kept until a version is saved, since they may be the last copy of some rows ([bug 33](bug-33-rot.md)). A manifest would overwrite one of them, so drafts were saved without one.
The next start could then neither use their segments nor tell them from the damaged checkpoint's. The same held for any checkpoint that was cut short, and beside a manifest that a power cut had torn.

**Fix.** Until a version is saved, a *repair record* stands in for the manifest, in two files of its own that take turns. It names the drafts, and the first segment that was begun after the damage was found, and
it is durable before that segment exists. A start goes on from its drafts, and removes the later segments that neither it nor any manifest names. No other file of the state is touched.

A record must never outlive its repair, or it would condemn the files of the next damaged checkpoint. So it names the sound manifest that was opened, if any, and is removed by a start that opens another. It is also the first file that a saved version removes.

The test found a second cause, which needs no damage. Where several drafts had the same incomplete subtree, a download went on from the *first*. Beside an old state, that one may lack single leaves,
which are fetched whoever has them, so every life fetched the same ones. It now goes on from the last.

**Tests.** In the state, `a_download_beside_a_damaged_checkpoint_resumes_after_each_power_cut`, `checkpoints_that_are_cut_short_beside_a_damaged_one_neither_pile_up_nor_harm_it` and
`a_download_that_is_cut_many_times_goes_on_from_its_last_partial_trie` each failed without the fix. The first two also compare the damaged files byte for byte in each life.
`what_is_left_of_one_repair_does_not_condemn_the_files_of_the_next` guards the new rule, and fails if a record may outlive its repair.

**Cost.** One small synced write for each saving of drafts during a repair, and one in each life. There are two new files, `state-repair-0` and `state-repair-1`. The manifest's format is the same, and an
older release treats them like any file that it cannot use.

**Limits.** If the records are lost too, or the checkpoint that was opened in place of the damaged one is, all that is there counts as damaged and is kept. That costs one download's room for each such fault.

**Independent attack.** A second tester damaged checkpoints 24 times, with power cuts during the repair. Every node served again, with bounded use of the disk.
