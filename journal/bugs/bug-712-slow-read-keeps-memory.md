# Bug 712: one slow read kept all evicted memory from being freed

**Found by** the tester of the core, on real processes.

**How it showed.** One read of the disk hung for 20 s while clients read other cold rows. With a budget of 32 MiB the process grew from 64 MiB to 1,500, where the script stopped. `tess_state_cache_bytes` showed 31 MiB.

**Cause.** Readers take no lock, so what is evicted is freed only when the readers of its *era* have left, and eras are freed in order. A reader stayed in its era while it waited for the disk. That was so for clients' reads, prefetching,
snapshot pieces and a checkpoint's cleaning. The gauge stopped counting a node when it was evicted, not when it was freed.

**Fix.** A reader that may wait lists the nodes and leaves that it finds, its *hazards*, and leaves the list with its era during each read of the disk (`crates/state/src/slots/eras.rs`). It can only go on from those.
So once waiting readers hold up a sixteenth of the budget, the owner frees everything but their hazards. The gauge now includes what is still held up.

| Option | Verdict |
|---|---|
| Leave the era for each read, and begin the walk again with the records loaded so far | The tester's suggestion. A snapshot piece makes 600 reads and a cleaning part many thousands, so the work is quadratic. Not built |
| The owner revokes a waiting reader, which begins again | On a disk that stays slow, a long read would keep losing its work. A caller that ignores an error would use freed memory. Not built |
| Count retired bytes, and take in no loads while they are many | Execution must still load and evict, so nothing is bounded. Not built |
| Free whatever came into memory after the reader began to wait | One reader could still keep a whole budget. Not built |
| A count of readers in each slot | Each cold read would write to the root's cache line, and could lose a race with an eviction. Not built |
| **Hazards, looked at only when much is held up** | Chosen. No work is repeated, and normally the owner does nothing new |

**Result.** The same script ends at 149 MiB, with the gauge at 33. Its control, with no slow read, had ended at 142.

**Cost.** A read that may wait appends four bytes for each node that it sees, and takes a lock twice for each record that it loads. Reads of warm rows on the clients' thread list nothing. We did not time it.

**Tests.** `evicted_memory_is_freed_while_one_read_waits_for_the_disk` counts allocations. `a_reader_keeps_what_it_has_found_though_all_is_evicted_during_each_of_its_reads` guards the other side,
and fails if either the nodes or the leaves are left out of the hazards.
