# Bug 3520: one block's use of a row ended the later blocks' reservations of it

**Found by** asking why [a replay](../cold-returns.md) waited for 2,500 records a second, though every block had been dry-run. No answer was wrong.

**Reproduced** on one node that replays 375,000 calls on an aged store. A throwaway build printed each record that a block waited for, with its key and the last dry run that had read that key.
Of about 103,000 waits, 69,000 were for one row of each cell, its count of live rows, which every call reads. A dry run had found it in memory three or four blocks before.

**Cause.** A leaf had one mark, which named the version that the dry run had read. Any use by a block replaced it by "used". That spares a leaf for one lap of the queue, and over the budget a lap is shorter than a block.
So the busiest rows were the likeliest to be lost: block n used the row and freed it, though blocks n + 1 to n + 6 had reserved it too.

**Fix.** A reservation names the block that it is for, and the latest one wins. An earlier block's use leaves it, and a rewritten leaf inherits it. One that is not used lapses with its block, and no longer after 16 versions.

| Option | Verdict |
|---|---|
| No use ends a reservation, and all lapse after 16 versions | About 60 MB more, and every prefetched row would outlast the cache's own. Not built |
| A count of reservations | A dry run of a block that loses would never give its count back. Not built |
| A second cache of prefetched pages, which a block tries before the disk | It would hide every cause of a loss, but the block would hash the path and the page again. Not built |
| **The height of the last block that needs the leaf** | Chosen. It fits the same byte |

**Wrong guesses.** We suspected the bounded wait for dry runs, which ran out in 6 blocks of 1,000. We also suspected a sweep that frees the cold node below which a read's records hang. That may be the 3,000 waits that are left for rows which a dry run has loaded.

**Test.** `a_row_that_is_reserved_for_a_later_block_outlasts_its_use_by_an_earlier_one`.
