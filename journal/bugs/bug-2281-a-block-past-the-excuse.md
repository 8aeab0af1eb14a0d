# Bug 2281: a block is dated past what fast clocks excuse

**Found by** a search of 10,000 new seeds, in 150404594 (one node) and 150407252 (four).

**How it showed.** All of a subnet's clocks were stepped a minute or two ahead, and then set right. Block time cannot go back, so the simulator waits for the last date that the fast clocks had shown.
In the first seed, block 247 was dated 0.276 s past that date, and each later one a microsecond more. In the second the excess is 0.18 s.

**Cause.** The simulator's check, in two ways. In the first seed a slow disk made the maker add 0.79 s, as `time.lead` asks. In the second, a maker that had yet to hear that the clocks were right made a block 0.26 s after the healing.
All clocks had been wrong, so P14 promised nothing of either block.

| Option | Verdict |
|---|---|
| Add a constant to every excuse | It would take 5 s to cover both, and hide any fault of that size |
| Wait after the healing until the readings are renewed | It changes the course of every seed |
| **Work out both amounts at each honest node's turn** | Chosen, in `testing/sim/src/dating.rs`. It only watches, so no seed's course changes before the check |

A maker may date a block by the median of the clocks that it has heard in the last 4 s, but no further ahead than wrong clocks excused in those 4 s, plus what its own last sync took over 100 ms, up to 1 s.
With quick disks and renewed readings that adds nothing. The calls that follow are held to 2 s, as before.

**Tests.** Both seeds are in `regressions::`, and the unit tests of `dating.rs` bound each allowance.

**An independent reader** found that check looser than its two reasons need. Any honest node's turn extended the excuse, by up to 5 s, whoever made the block and even if none was made.
Now a block is excused only by its own maker's readings and disk, and no further than its date. Without such a block the check is the old one. `a_reason_excuses_only_the_blocks_of_the_node_that_had_it` tests that.
Its first form failed the first seed, since a subnet's only node sends no proposal for the observer to see.
