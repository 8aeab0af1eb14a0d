# Bug 79: one message can hold its block for over 5 s of reads from the disk

This bug is open.

**How it showed.** A tenant keeps 1,170 paths of 256 branches each, none of them in memory, and one call reads the key at the end of each. That is within a message's gas, and makes 291,000 reads of the disk:
5.8 s at 20 µs a read, and longer on a slower disk. The subnet answers no call until the block ends, which breaks promise P7. The reads were counted, not timed.

**Cause.** The fix of [bug 77](bug-77-limit-on-the-disk.md) took away the limit on what one message may spend on the disk. Only its own gas bounds it now, at 60 for a level of the trie.
The tenant pays afterwards (rule G11), so with the default quotas it can do this for a quarter of the time. A suspension cuts that to a 60th.

**Why it stays.** Any limit that follows what is in memory is bug 77 again, in which correct calls fail for good. That was worse than a delay which only an admitted tenant can cause.

**Left to try.** Neither has been built.

- A higher price for levels past 64, in the message's own gas. It would fail some handlers that work today, and by the prices, paths of 64 levels would still allow about 240,000 reads.
- A store that keeps a run of branches in one record, so that a deep path takes few reads. That changes no ending, but is a new format on the disk.

**Test.** `no_message_waits_5_s_for_the_disk`, in `unpaid`, is expected to fail.
