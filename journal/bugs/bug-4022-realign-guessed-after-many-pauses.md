# Bug 4022: `tess realign` had a message run twice, once the peer had forgotten its run

**Fixed.** Found by a tester, from a remark in [the design](../restores-without-clocks.md).

**The cause.** A subnet remembers 1,025 runs of each of a peer's makers. A run that had left the list counted as never taken.

| Option | Verdict |
|---|---|
| Keep every run | About 2.6 MB a day for each peer with `idle_ms = 2000`, by calculation, and a liar chooses how many |
| Count a forgotten run as taken | A run that was made after the restore is missing from the list too, and its messages would be dropped |
| Refuse whenever the list is full and lacks a run | The way out would then be wrong for a slice that the peer never took, since it was down at the backup |
| **Refuse if the slice is also older than the list's first run** | Chosen. Slices are taken in order, so the peer has then taken all that the backup holds. `--backup-height` tells those from the slices that were made since |

A slice of an epoch's first block had the height 1 in its position, and would have passed for one of the backup's. It now has its own.

**The test.** `realigning_asks_for_the_backups_height_if_the_peer_has_forgotten_what_it_took`. The tester's script, with 1,100 pauses on real processes, passes.

**The cost.** One more option, in a case that takes 1,025 restarts or pauses.
