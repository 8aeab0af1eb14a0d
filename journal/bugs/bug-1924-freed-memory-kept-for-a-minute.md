# Bug 1924: a node kept freed memory for up to a minute

**Found by** the developer who looked into [the growth in the drill `slow-subnet`](../slow-subnet.md#what-grows).

**How it showed.** A node's memory rose and fell by 30 to 80 MiB within a minute, apart from any growth of what it used.

**Cause.** We had set the allocator's delay for giving memory back to 15 s, and it multiplies that by four. So the buffers of a checkpoint, which are used for a second, stayed for anything up to a minute.
We had measured no gain from that delay when we set it.

**Fix.** The setting is gone, which leaves the allocator's own 4 s. Large blocks are still kept for that long, for a wide subnet's checkpoints. We left purging at whole huge pages, which [save a tenth of the CPU](../shell.md#the-allocator).

**Cost.** A node touches fresh pages more often. We did not time it.

**Test.** `freed_memory_goes_back_within_four_seconds` checks only the settings. The drill is what measures a process.
