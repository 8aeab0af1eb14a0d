# Bug 4041: idle connections took the store's files

**How it showed.** A tester filled the three ports of a node with 1,024 files and a store of 2 GB. It exited, since it could not begin a segment.

**The cause.** The node set 256 files aside, which was enough for version 16's 64 segments. A full segment now has a 48th of its stream, so their number grows with the logarithm of the store's size. Direct reads open each a second time.

**The fix.** The store has a bound again: a round merges neighbours once a stream has 112, which leaves at most two for each full one. The node sets aside what that bound needs. Under 4,096 files it makes no direct reads, which only save CPU.

| Option | Why not |
|---|---|
| Set aside enough for the unmerged store | That is over 1,100 files at 48 GiB |
| Let the ports' limits follow the store's files | Every port would have to evict while nobody dials |

**The test** is `a_store_that_only_grows_keeps_few_files`.

**The cost.** A store that only grows copies its small segments each time it has grown by about two and a half times. A node with 1,024 files has 192 fewer for its ports.
