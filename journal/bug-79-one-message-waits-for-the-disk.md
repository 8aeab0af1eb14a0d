# Bug 79: one message can hold its block for over 5 s of reads from the disk

This bug is open.

**How it showed.** A tenant keeps 1,170 paths of 256 branches each, none of them in memory, and one call reads the key at the end of each. That is within a message's gas, and makes 291,000 reads of the disk:
5.8 s at 20 µs a read, and longer on a slower disk. The subnet answers no call until the block ends, which breaks promise P7. The reads were counted, not timed.

**Cause.** The fix of [bug 77](bug-77-limit-on-the-disk.md) took away the limit on what one message may spend on the disk. Only its own gas bounds it now, at 60 for a level of the trie.
The tenant pays afterwards (rule G11), so with the default quotas it can do this for a quarter of the time. A suspension cuts that to a 60th.

**Why it stays.** Any limit that follows what is in memory is bug 77 again, in which correct calls fail for good. That was worse than a delay which only an admitted tenant can cause.

**Tried, and undone.** A message that reached over 230,000 different nodes of the trie, warm or not, failed as `OutOfGas`. That cut the case above from 5.8 s to 4.4 s. It left 5.4 s on a node with a budget of 16 MiB,
and over 5 s on any disk slower than 22 µs. A much lower limit would fail evenly spread keys, which by calculation reach 170,000 nodes in a cell of 16 GB.

**Independent attack.** That limit brought back the loss of [bug 3](bug-03-chains-cut-short.md) in a narrow case. An answer handler that reads 1,000 rows with keys of 36 bytes fits its gas however deep the keys lie.
With the limit, 256,000 small rows beside them made it fail, and nobody can make up for an answer handler that fails. The test puts those rows straight into the state; a stranger could store them wherever a cell lets callers choose the end of a key.
Sparing answer handlers would not do, since a hostile tenant would then read in one. A failure for good is worse than 1.4 s of a delay that stayed open anyway, so the limit is gone.
Deep keys can still use up the gas of a handler that reads more rows, or longer keys, at the prices in docs/cells.md.

**Left to try.** A store that keeps a run of branches in one record, so that a deep path takes few reads. That changes no ending, but is a new format on the disk, and has not been built.
Reading ahead in the present format would not do, since a tenant can scatter a path by rewriting it from the bottom up, one checkpoint at a time.
A higher price for levels past 64 would fail handlers as the limit did, and paths of 64 levels would still allow about 240,000 reads.

**Tests.** In `unpaid`, `no_message_waits_5_s_for_the_disk` is expected to fail. `a_strangers_deep_keys_fail_no_answer_handler_that_fits_its_gas` failed with the limit, and passes without it.
