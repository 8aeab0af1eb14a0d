# Bug 201: a bad sector in the log or a manifest kept a node from starting

**How it showed.** A tester of the core found it by reading, and two tests confirmed it. A node whose log or manifest had bytes that could not be read at all exited at every start with the disk's error.
If the same bytes were only garbled, it started and repaired itself from its peers.

**Cause.** `Log::open` and `State::open` read each of these files whole, and returned any error of that read.

**Why unreadable bytes cannot simply count as garbled.** Reads can fail for a moment on every node at once ([bug 191](bug-191-reads-that-fail-for-a-while.md)), and no node can tell that from a bad sector.
All would cut the end off their logs as a torn write, or go on without their last votes and calls, or wait for each other's checkpoints for ever.

**Fix (rules S11 and J14).** A node does without such bytes only when its peers show that at most f nodes do so.
- If a segment of the log cannot be read whole, it is read by sectors. If one of those fails, the segment is neither cut nor appended to. An unreadable manifest or root is passed over, and its files are kept.
- The node then waits for the reports of n - f *other* nodes. Until then it signs, fetches and executes nothing, so it prunes and replaces nothing.
  Those n - f share f + 1 nodes with any quorum that it was ever part of, so it learns of every round that matters even if f of them lie.
- It gives no report itself until it serves again (but see below for f = 0). So the last of any group to start needs n - f nodes outside that group, and the group has at most f.
- Until it serves, it tries one failed read again each second. If that works, it closes its ports and its folder, and starts again within the same process.
- A manifest's file is emptied before it is written, since a write to part of a bad sector would fail.
- `tess backup`, `verify` and `restore` still refuse a folder with a manifest that they cannot read, since it may be the newest. The same now goes for a root.

**Tests.** `a_log_with_a_bad_sector_opens_as_a_damaged_one` and `a_manifest_with_a_bad_sector_is_passed_over` were the expected failures. `what_could_not_be_read_is_not_cut_off` and
`a_checkpoint_that_could_not_be_read_is_there_when_it_can` are beside them. The simulator's `unreadable` has a lasting bad sector on one node, and passing failures on all nodes, on f + 1,
on a lone node, and beside a peer that lags. `nodes_lose_nothing_to_sectors_that_cannot_be_read_at_a_start` does both to 13 real processes.
The simulator's tests were seen to fail with each of four parts taken out: the extra report, the withheld report, the wait before fetching and executing, and the retries. Without the first or the third, a node voted against its earlier vote.

**Cost.** No message or format has changed, and nothing changes while disks can be read.
- Such a node counts as one of the f that are down until it has its reports. So it waits if f others are down too, where a node with garbled bytes would go on. That is new for a bad sector in a checkpoint's root.
- A lone node waits until the bytes come back or an operator acts, and so do over f nodes that start with bad sectors together. They may hold the only copies of saved calls.
  [The manual](../../docs/operate/repairs.md#a-disk-has-bad-sectors) says what to do.
- A node whose reads come back before it serves starts once more, which ends its connections.

## The attack on the fix

A tester ran real processes with lasting and passing bad sectors, power cuts, and many starts within one process. No saved call was lost and no answer was wrong. It found three faults, of which the fix had made the last two.
The tests of the first and third were seen to fail without their mendings, which held under a second tester's attack.

1. **A bad sector in the transient log counted for ever.** That log was pruned only in the next outage. So sectors that nodes had got over, one at a time, added up to f + 1, and the next power cut stopped the subnet.
   It is now also pruned whenever the main log is, below the same height. Test: `a_bad_sector_in_the_transient_log_does_not_count_for_ever`. It costs no sync, only the removal of small files.
2. **Two or three nodes wait for each other** if all restart and one has a bad sector. With f = 0 the sound ones need its report, and it cannot serve without their votes. Two fixes were built, and **both were undone, since they lost saved calls**.
   - The first let it report as soon as its signer had started. A second tester gave the other node an empty disk, and made the log unreadable for a while. Both then went on from an old checkpoint, and the chain forked.
     `a_pair_loses_nothing_if_one_disk_is_empty_and_the_other_cannot_be_read_for_a_while` fails with that fix.
   - The second allowed that only if both logs were read whole. A third tester did the same with a node that had a checkpoint and no log yet, as after a restore. All went on from the empty state. The code from before bug 201's fix did so too, if the root was unreadable.

   So waiting is what keeps the only copy. A node without part of its log may vote for a rival, like any with an [old disk](../../docs/design/safety.md#old-disks), so these tests hold it to the votes of a wiped node. The second tester found that honest.
3. **A SIGTERM was lost** if it came just as the node started again within its process, since each life had its own listener. One now serves them all. Test: `a_sigterm_between_two_lives_stops_the_node`. It costs nothing.

## The second fix: a repaired sector stops counting

In either log, a bad sector still counted at each start until its segment was pruned. The tester's subnet stopped when all restarted 10 s after the second node's repair, and recovered when that was 20 s.
The only remedy, `ddrescue` or a restore, can lose saved calls. The segment cannot go sooner, since its other records are needed.

| Option | Why not |
|---|---|
| Copy the readable records to a new segment, and remove the old | Records are replayed in order, and their checksums cover their segment and offset. So all later segments would be rewritten too, and a power cut would leave two logs |
| Overwrite the sector with zeros | It relies on the drive to replace the sector, and destroys bytes that may come back |
| Serve only once the segment is pruned | The node would count as down for a checkpoint or two, up to a minute |
| Name the range in an empty file (rule `disk.repaired`) | |

Only the last was built. The node writes the name once it is repaired and its checkpoint and log hold all that it has executed, and it serves after that. A sector that fails later, even in the same segment, counts as before. Three details needed care:
- A marked segment is never appended to, even if it can be read again. New records would otherwise lie in a sector whose loss is excused.
- After 16 bad sectors the rest of a segment is not read, so the last range runs to its end.
- An upgrade numbers segments from 0 again, so a mark without its segment is removed at the next opening.

A node that could not read a manifest or a root now also waits for a new checkpoint before it serves, since that removes those files.

**Subnets of two or three** still wait if all restart and one has a new bad sector, for the reason under 2 above. `tess up` and `tess dev` now refuse to found them, as the ceremony always did. The tests' launcher still can, to stand for those that exist.

**Tests.** `a_bad_sector_stops_counting_once_its_node_serves` was the expected failure. `the_repair_of_a_bad_sector_survives_a_power_cut_at_each_write` repairs all four nodes in turn, and restarts a bare quorum the moment that each serves.
The other expected failure, `a_small_subnet_starts_beside_a_bad_sector`, asked for what loses calls. `a_subnet_of_two_or_three_waits_for_a_bad_sector_and_loses_nothing` replaces it. Its first version expected the subnet to go on by itself once the bytes
were back. It does not if the node has fetched a checkpoint meanwhile: with no read left to try, that node must be restarted.

**Cost.** One more sync of the folder for each range, once.

## Why it still waits while f others are down

`a_node_with_a_bad_sector_makes_up_a_bare_quorum` is expected to fail. The node cannot tell f nodes that are down from f that are cut off from it, and do without their logs too. If it counted itself, f + 1 nodes could forget their votes at once.
That was tried above, as the fix without the extra report, and a node voted against its earlier vote.

**Left to try.** Each sound node could report to at most f nodes that cannot read, until those are repaired. Any f + 1 of them need the same 2f sound nodes, so at most f would go on. It needs a durable record of those reports,
and a new argument for `start.repaired`, since a liar would not keep to the limit.
