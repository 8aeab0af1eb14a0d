# Bug 79: one message could hold its block for over 5 s of reads from the disk (open for slow disks)

**How it showed.** A tenant kept 1,170 paths of 256 branches each, none of them in memory, and one call read the key at the end of each. That is within a message's gas, and made 291,000 reads of the disk:
5.8 s at 20 µs a read. The subnet answers no call until the block ends, which broke promise P7. The reads were counted, not timed.

**Cause.** The fix of [bug 77](bug-77-limit-on-the-disk.md) took away the limit on what one message may spend on the disk. Only its own gas bounds it, at 60 for a level of the trie, and each level took a read of its own.
Reading ahead alone would not help. A tenant can scatter a path by rewriting it from the bottom up, one checkpoint at a time, or by hanging large values from it.

**Fix.** Branches are written in *runs*. A run is a branch, its larger child, that one's larger child and so on, up to 16, with their records end to end. A read of a branch
also fetches the 1,815 bytes before it, and so the rest of its run. If a change cuts a run and leaves under 8 branches of it, those are written again with the new ones, provided that each has three fifths of its parent's bytes.
So every further read on a path goes down eight levels, or leaves two fifths of the subtree behind. A path can be costly only because its trie is large, and no longer because of its shape.

The records are the same as before, and only their order has changed. Old checkpoints are read as they are, no price has changed, and no message ends differently. Each record is still checked by itself, and is damaged only if
it also fails when it is read alone. Saved branches are moved only by the checkpoints that may clean segments, and in the same way. A run that cannot be read is left where it is.

**Tried first, and undone.** A message that reached over 230,000 different nodes of the trie failed as `OutOfGas`. That left 4.4 s, and brought back the loss of [bug 3](bug-03-chains-cut-short.md): a stranger's deep keys
could fail an answer handler that fitted its gas (`a_strangers_deep_keys_fail_no_answer_handler_that_fits_its_gas`).

**Tests.** `unpaid::no_message_waits_5_s_for_the_disk` is the first case, which now makes 20,000 reads, or 0.4 s. In the state's `runs`, paths are written in every order with a checkpoint and a restart after each write, and
must take at most 40 reads for 256 levels. Another test there changes lopsided tries at random between evictions, spills and power cuts, and checks every held version and the bound on reads.

**Cost.** A read of a cold branch copies 2 KB instead of 120 bytes, and more often touches two pages. A checkpoint writes a few unchanged branches again beside a lopsided changed one, and may have to read them first.
With 300,000 evenly spread rows, of which 2,000 changed between checkpoints, it wrote 7 to 9% more bytes. With a budget of 4 MiB those writes made 26% fewer reads, and lookups 43% fewer.

**Limits.** A message can still look up some 15,000 rows, each with a few dependent reads. By calculation that is 170,000 reads for evenly spread keys in 16 GB, and 230,000 in the worst shape that fits the default quota of 32 GiB.
Those are 3.4 and 4.6 s at the 20 µs that gas assumes, so the bound does not hold on a slower disk, nor where the memory cannot hold the top of such a trie. Paths that an earlier version scattered stay so until they are
written again. The same goes for a cut made while the node was downloading a snapshot.

**What is left.** No promise asks for a disk as quick as gas assumes, so the bug is open for slower ones. `no_message_waits_5_s_for_a_disk_that_is_slower_than_gas_assumes` is expected to fail: one call looks up 14,000 evenly spread keys in 200 MB,
with 16 MiB of memory, and makes 35,000 reads, which is 7 s at 200 µs. A cell can make each key depend on the last value, so the reads cannot be made side by side. A lower limit on one message's reads would only move the
threshold, and fails messages that fit their gas (above). [Dry runs](../cold-reads.md) do not help, since they stop at 800,000 gas and read one row at a time too, but clients' reads no longer wait for such a block. What has not been tried is to let one message run on through several blocks.
Undoing it after some thousand rows, and running it again in the next block with those rows warm, would not do: a cell can draw its keys from the block's height.

**Independent attack.** It found no lost or wrong state. `runs_move_beside_cleaning_leases_downloads_and_rolling_back_and_no_version_is_harmed` mixes checkpoints, cleaning, old versions that are held for long, spills, downloads
that share nodes with the state, rolling back, and power cuts inside a part, under four memory budgets. It was also run for 70 seeds of 10,000 steps. It fails at once if moved branches are not marked as unsaved, but 26 seeds did not notice when branches were moved beside a download, so that guard rests on reading. The rest was read, not run: a rotten or unreadable neighbour only makes a record be read alone,
and a checkpoint writes at most seven unchanged branches for a changed one.

## With pages and twigs

[The new layout](../pages-and-twigs.md) has replaced runs. A twig takes a path down by up to 31 levels, and is usually in memory, so a row takes one read. The case of 200 µs now passes.
The bug stays open for slower disks: `no_message_waits_5_s_for_a_disk_that_takes_a_millisecond` is expected to fail.
