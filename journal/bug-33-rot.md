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

`tess_scrubbed_bytes_total` and `tess_damaged_records_total` count both, and damage raises `tess_states_distrusted_total` as before.

**Tests.** In the simulator, `cold_states::disks_that_rot_one_after_another_do_not_stop_the_subnet`, `disks_that_rot_all_at_once_mend_each_other`,
`a_node_finds_rot_by_itself_and_fetches_little_more_than_the_rotten_record` and `a_lone_node_reports_rot_and_goes_on`. In the state, `scrubs`.

**Cost.** One or two megabytes of reads a second, so a pass over 25 GB takes about seven hours, and begins again at each start. A node that finds rot
answers nothing until it has read its checkpoint through, fetched the difference, and written a checkpoint.

**Limits.** What lies under an unreadable branch is fetched again, since only that branch says where it is. So nothing is kept if the root's record or the
manifest is damaged, or a segment is missing at a start.

**Independent attack.** The reproducer fails on the old code. The scrub and the salvage were read against a checkpoint that is replaced, reset or spilled under them, and nothing was found:
every record that is kept or served is checked against a certified root. A node goes out of service when its scrub finds rot, even if the subnet needs it just then and nobody reads that record.
It now also casts no vote until it is mended (bug 29).
