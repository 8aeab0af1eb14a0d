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

`tess_scrubbed_bytes_total` and `tess_damaged_records_total` count both, and damage raises `tess_states_distrusted_total` as before.

**Tests.** In the simulator, `cold_states::disks_that_rot_one_after_another_do_not_stop_the_subnet`, `disks_that_rot_all_at_once_mend_each_other`,
`disks_that_rot_all_at_once_under_load_mend_each_other_without_a_restart`,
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

A second attack ran code, and found a stall, now mended. If all nodes met damage while under load, they mended a checkpoint and could not execute on from it, since each had freed the
batches after it. Only a restart would have read them from the logs. The new test failed first. Four real nodes with 40 flipped bits each in old segments mended each other. With 300 each, anywhere, beside a tenant who rewrote rows all over, they
did so once and then not, and went round each other's incomplete checkpoints. We take that for the limit above, but did not trace the records. [Ordeals](simulator.md#ordeals) found nothing more.
