# Bug 33: one bad bit on each disk lost the subnet's state

**How it showed.** Four nodes each had a bit flipped in a different row, ten minutes apart. One call then read those rows. All four forgot their
states, and no restart helped, although every row was sound on three disks.

**Cause.** Nothing read a checkpoint back. And a node that met one bad record forgot everything, and stopped serving the rest.

**Fix.** Rule J11, in two parts.

- The checkpoint's thread reads the saved trie back, a step each second. It goes on by key, since the checkpoint changes under it. Each pass drops
  one segment from the page cache, which would otherwise hide rot for ever.
- After any damage the node still forgets what is in memory, since a read that fails in the middle of a write leaves that in doubt. But it then reads
  the whole checkpoint, and makes a trie of it in which the unreadable records are missing. A download takes from that trie whatever is sound, and peers can
  fetch from it. One pass finds all the damage, so a disk with many bad records does not go out of service once for each.
  The node also reads its log's batches back, as at a start. It had freed them because its pins could be fetched instead (J1), and those are gone.
  Whenever it turns to another snapshot, it fills that draft's holes from all its other drafts, since its sources may be damaged too. That draft replaces any earlier one of its root,
  and it asks for its holes from a different one on each time.

`tess_scrubbed_bytes_total` and `tess_damaged_records_total` count both, and damage raises `tess_states_distrusted_total` as before.

**Tests.** In the simulator, `cold_states::disks_that_rot_one_after_another_do_not_stop_the_subnet`, `disks_that_rot_all_at_once_mend_each_other`,
`disks_that_rot_all_at_once_under_load_mend_each_other_without_a_restart`, `disks_that_have_lost_the_same_rows_mend_each_other_too`,
`a_node_finds_rot_by_itself_and_fetches_little_more_than_the_rotten_record` and `a_lone_node_reports_rot_and_goes_on`. In the state, `scrubs`.

**Cost.** One or two megabytes of reads a second, so a pass over 25 GB takes about seven hours, and begins again at each start. A node that finds rot
answers nothing until it has read its checkpoint through, fetched the difference, and written a checkpoint. Meanwhile it holds its log's batches in memory.

**Limits.** What lies under an unreadable branch is fetched again, since only that branch says where it is. So nothing is kept if the root's record or the
manifest is damaged, or a segment is missing at a start.

If every node is damaged at once, which is beyond the fault assumption, some checkpoint must have lost only records that another disk still has. Nodes checkpoint different heights, so
that fails if each disk has lost a record that was written in the last minute and then changed again. The subnet must then be restored from a backup.

**Independent attack.** The reproducer fails on the old code. The scrub and the salvage were read against a checkpoint that is replaced, reset or spilled under them, and nothing was found:
every record that is kept or served is checked against a certified root. A node goes out of service when its scrub finds rot, even if the subnet needs it just then and nobody reads that record.
It now also casts no vote until it is mended (bug 29).

A second attack ran code, and found two ways in which a subnet whose nodes were all damaged at once stopped, though every record was sound somewhere. Each test failed before its fix.

- *Until a restart.* Under load, the nodes mended a checkpoint and could not execute on from it, since each had freed the batches after it. This showed only in the simulator. In three tries, real nodes without the fix happened to get past it.
- *For good.* If each peer had lost some record that a node had lost too, the node could complete no peer's checkpoint. It had fetched each such record from another peer, but for another root, and drafts did not share those.
  It showed on four real nodes with 300 flipped bits each, in the second of two tries. With the fix they mended each other three times of three.

[Ordeals](../simulator.md#ordeals), which lay rot over outages, downloads, restores and power cuts, found only a stall that was [bug 11](bug-11-memory-at-start.md)'s.

A third attack lost up to 143 rows, each on all disks but one, from checkpoints that had different keys. In 3 of 11 seeds the nodes took turns at each other for ever, for two reasons. Each turn began a new draft, so once
there were sixteen, what the last turn had gained was given up as the least. And a source stops at the first record that it lacks, which was the same in every turn. `so_do_disks_that_must_take_many_turns_at_it` failed first.
Mending that much took up to 90 s in the simulator, and was not run on real processes. Reading the batches back held under power cuts and late pieces.

A fourth attack lost 40 to 143 rows in the same way, on 4 to 7 nodes, and cut a node's power six times in the half minute after they were asked for. All six seeds were mended and answered.
