# Bug 79: one message could hold its block for over 5 s of reads from the disk

One message now reaches at most 230,000 nodes, which is 4.6 s at 20 µs a read. The bug is open on a node with a small memory budget, or a slower disk.

**How it showed.** A tenant keeps 1,170 paths of 256 branches each, none of them in memory, and one call reads the key at the end of each. That was within a message's gas, and made 291,000 reads of the disk:
5.8 s at 20 µs a read. The subnet answers no call until the block ends, which breaks promise P7. The reads were counted, not timed.

**Cause.** The fix of [bug 77](bug-77-limit-on-the-disk.md) took away the limit on what one message may spend on the disk. Only its own gas bounded it, at 60 for a level of the trie.

**Fix.** A message that reaches over 230,000 different nodes of the trie fails as `OutOfGas` (rule G12). The count ignores what is warm and what share of memory the tenant has, so this is not bug 77 again.
The same call now makes 219,000 reads.

The limit cannot be much lower. By the prices, a message that spends all its gas on evenly spread keys reaches up to about 170,000 nodes in a cell of 16 GB, and the limit only in one of several terabytes. Those calls must not fail.
For the same reason a higher price for levels past 64 was not chosen: paths of 64 levels would still allow 240,000 to 290,000 reads. These figures are calculated, not measured.

**Tests.** In `unpaid`, `no_message_waits_5_s_for_the_disk` and `the_limit_on_nodes_is_the_same_whatever_is_warm_and_spares_ordinary_keys`.

**Changed test.** The first demanded that the call is answered with a reply, and now demands `OutOfGas`. Its workload and its limit of 5 s are the same. The second demands a reply for 850 of those paths.

**Cost.** It changes what a block does, and a handler that reads over about 900 different paths of 256 levels now fails. Once a message has passed 5,000 levels, its tenant pays 200 for each further node, outside the message's own gas.

**What is left.** The gain is a fifth, and the margin is thin: a disk that takes over 22 µs a read still passes 5 s, and with a large enough cell ordinary keys can do that too.
And a node reads a node twice if it has evicted it meanwhile. One message's branches take up to 60 MB, which the default budget of 512 MiB holds unless large values displace them.
`nor_on_a_node_whose_memory_does_not_hold_what_one_message_reaches` shows that with 16 MiB, and is expected to fail.

**Left to try.** A store that keeps a run of branches in one record, so that any path takes few reads. That changes no ending, but is a new format on the disk, and has not been built.
Reading ahead in the present format would not do, since a tenant can scatter a path by rewriting it from the bottom up, one checkpoint at a time.
