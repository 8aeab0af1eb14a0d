# Bug 1921: a full cache grew again when other threads began to load its rows

**Found by** the developer who took over the drill `soak`. Its nodes grew fastest in the minutes in which prefetching began ([the runs](../age.md#what-grows-block-by-block)).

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

**Tests.** `a_full_cache_takes_no_more_memory_when_another_thread_begins_to_load_its_rows`, and `the_cache_keeps_no_row_in_the_pages_of_the_reader_that_loaded_it`.

## The first test was wrong

It measured resident memory, as the table above does, and grew by 19 to 31 MiB against a limit of 25.6. With `MIMALLOC_ALLOW_THP=0` it grew by 9 to 13. So we blamed huge pages, turned them off by `prctl`, and lowered the limit to 19.2.
That guess was wrong: it then grew by 22 in two CI runs of two.

That variable does two things. Without it the allocator also gives memory back only in whole pieces of 2 MiB, and `prctl` does not change that. So free pages stayed resident beside used ones, and the race between the two threads decided how many.

| The old test, with `prctl` | Growth, MiB |
|---|---|
| on any cores | 8 to 20 |
| on one or two shared cores | 21 to 25, in 9 runs of 9 |
| on one shared core, with `MIMALLOC_ALLOW_THP=0` | 10 to 12 |
| on one core, with only `MIMALLOC_MINIMAL_PURGE_SIZE=4` | 11 to 12 |

Any thread can use those free pages for any size, so the cache is not at fault. The tests of bugs 1921, 1925 and 1926 now add up the allocator's pages that are in use, holes included, with the same rows and limits.
In this one the threads take turns, and the peak of all turns counts. While they still raced, the sum at the end varied from 12 to 15 MiB.

| | Peak growth, MiB (limit 19.2) | Rows of 1,000 in the reader's pages (0) | Bug 1925's growth, MiB (64) |
|---|---|---|---|
| neither fix | **57** | **1,000** | **150** |
| compaction alone | 15 | **1,000** | 13 |
| the copy alone | 17 | 0 | **150** |
| both | 15 | 0 | 13 |

Compaction alone also empties the owner's pages, though they stay resident. So the sum does not show that the copy is missing, and the second test was added for that. Bug 1926's test grows by 53 MiB, against 16.

Each of the four tests gave the same figures, to the MiB, in 110 runs at nice 19. Of those, 30 shared eight cores with six busy loops, and 20 had no huge pages.
