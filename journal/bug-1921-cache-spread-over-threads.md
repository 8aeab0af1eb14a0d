# Bug 1921: a full cache grew again when other threads began to load its rows

**Found by** the developer who took over the drill `soak`. Its nodes grew fastest in the minutes in which prefetching began ([the runs](age.md#what-grows-block-by-block)).

**How it showed.** In a test, the owner fills a cache of 64 MiB, and then a second thread loads other rows. The cache kept to its budget, and the process grew by 58 MiB.

**Cause.** A reader allocated the leaves that it loaded, and the owner kept those very blocks. The allocator gives a freed block only to the thread whose page it is in. So the leaves that were evicted left holes in the owner's
pages, while the new ones filled pages of the reader's.

**Fix.** The owner copies each leaf that it takes in, so the new leaf fills the hole of an evicted one.

| | Growth, MiB |
|---|---|
| before | 58 |
| with the compaction of [bug 1925](bug-1925-half-empty-pages.md) alone | 33 |
| **with the copy**, with or without that | 16 |

**Cost.** The executing thread copies each prefetched leaf once. We did not time it.

**Test.** `a_full_cache_takes_no_more_memory_when_another_thread_begins_to_load_its_rows`.

That test was unsteady: 48 runs side by side grew by 19 to 31 MiB, against a limit of 25.6. The spread came from huge pages, and without them it is 9 to 13. It now turns them off, and its limit is 19.2.
That form has not been run without the fix, and has had no second reader.
