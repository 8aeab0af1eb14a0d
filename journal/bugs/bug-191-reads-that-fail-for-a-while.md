# Bug 191: one second of failed reads stopped a subnet until a node was restarted

**How it showed.** A tester of the core found it, by making the reads of every real node's data folder fail for a second. Each node forgot its state and said `behind` from then on, though
every byte on every disk was sound. A subnet of one node did the same. Restarting any one node mended it.

**Cause.** A failed read counts as damage, which is right for a bad sector. But the one pass that salvages the checkpoint (rule J11) ran at once, while reads still failed, and
kept nothing. The checkpoint was never read again, and no peer had a state to offer. The log's batches were read back at the same moment, and what could not be read was left out.
A lone node had no way to go on even from a checkpoint that was wholly sound.

**Fix (rule J11).**
- Until the checkpoint is replaced, a node tries one unreadable record again each second, in turn. If it can be read, the pass is repeated.
- After each pass that keeps anything, the log's batches are read again.
- A lone node starts a download of its own salvaged checkpoint, which completes only if no record is missing. So its state is checked against the certificate like any snapshot.

We did not make a failed read stop the node, since a bad sector would then stop it at every start. Nor is the whole pass repeated on a timer, since that would disturb the download that mends real damage.

**Tests.** In the simulator's `cold_states`: `a_subnet_goes_on_after_all_its_reads_have_failed_for_a_while`, `a_subnet_goes_on_after_failed_reads_though_each_disk_has_lasting_damage_too`
and `a_lone_node_goes_on_after_its_reads_have_failed_for_a_while`. All were seen to fail without the fix. The tester's cases, on 4 real nodes and on 1, pass.

**Cost.** A node with real damage reads one bad record a second until it is mended, and reads its log twice where it read it once. No message or format has changed.

**Two cases that this fix left,** and that rule J14 has since fixed along with [bug 201](bug-201-bad-sector-at-a-start.md). A tester who attacked the fix showed that each could stop a subnet of real nodes until a restart:
by starting them while their state's segments could not be read for 5 s, and by letting the log's reads fail for 4 s longer than the rest. Both attacks now pass, on 4 nodes and on 1.
- A checkpoint whose root could not be read at a start was passed over until the next start. The root is now tried again like a manifest. The tests of bug 201 cover it.
- If the log's reads alone failed just after a pass, they were not tried a third time. They now are, and a bad sector no longer hides the rest of its segment. The test is `batches_that_could_not_be_read_back_are_tried_again`.
