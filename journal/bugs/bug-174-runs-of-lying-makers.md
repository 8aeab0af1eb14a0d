# Bug 174: liars could hold calls between subnets for just over a test's second

**How it showed.** The fault test `liars_whose_blocks_take_no_slices_cannot_make_the_destination_idle` failed at cc76057, when a developer ran the tests. Its slowest 1% of calls waited 1.00 s, and must wait less.
It passed again after a change that only moved the schedule. With 16 moments for the start of the load, that wait was 0.78 to 1.03 s there, and 0.91 to 0.99 s at 3c98b87.

**Cause.** We had guessed at a run of lying makers whose blocks take no slices. A trace of every block showed that such a block costs only its 50 ms. The time went in the round *after* it:

    8068 ms  block 126, by a liar, is empty. The subnet takes that for the end of its work
    8150     watches are answered (L6), and the honest nodes open round 127
             the liars that rank first let their turns pass, at a rank delay each
    8538     an honest maker makes block 127

Rule B4 blames a maker for a turn that passes only after a block with batches, since only then do all nodes expect a block. So one liar's empty block
both stopped the busy pace and excused the liars that came next, and they could do that at every turn without being demoted. Calls are not open to this, because every node holds them. Slices are held only by the next maker.

**Fix.** Rule L8. A stream already counted as busy for 16 blocks after its last slice (L7). Those rounds now keep the busy pace, and B4 applies in them. A liar must then make its block in time, or be demoted.

- *Honest makers cannot be framed.* A voter finds a stream busy only from a block that it has executed. An honest maker has executed that block too, or lacks room as it could before, or holds it unfinalized.
  In the last case it counts any batch as work, whether or not it has been shown what the batch carries. A snapshot makes no stream busy, since it does not say when a slice was taken.
  A node that has just started may not know that a stream is busy, but it asks to be passed over for 16 rounds (M2).
- *Not built: demoting a maker that leaves a stream out.* A lying partner can keep slices from an honest maker, and no voter can tell that from a liar's block. So liars in another subnet could choose whom to demote.

| The slowest 1% of calls wait, in s | Before | After |
|---|---|---|
| the test's first case, 32 seeds | 0.83 to 1.05 | 0.61 to 0.67 |
| the same, with 48 choices of the four liars and of the height at which the load begins | 0.74 to 0.96 | 0.56 to 0.83 |
| beside 1.6 MB a second, 10 seeds (the limit is 2 s) | 1.10 to 1.76 | 0.74 to 1.17 |
| and with four liars at the source too, 10 seeds (the limit is 4 s) | 2.23 to 3.21 | 1.34 to 2.55 |

Without liars it was 0.45 to 0.50 s. A seed changes delays but not keys, so only the second row tries other orders of makers.

**Tests.** `nor_can_they_hold_calls_across_for_a_second_whatever_the_beacon`, `liars_that_let_their_turns_pass_after_an_empty_block_are_demoted_while_a_stream_is_busy` and
`a_stream_keeps_a_subnet_busy_for_16_blocks_after_its_last_slice` were seen to fail without the fix. `nor_can_any_other_four` and
`liars_at_both_ends_cannot_have_an_honest_maker_demoted_as_a_stream_falls_idle_and_wakes` guard it, and pass without it too. The last was not made to hide a block's finality: only a test of the receiver covers that rule.

**Cost.** A subnet makes 16 empty blocks after its last slice, in 0.8 s, where it made one. So a call across every 0.8 s keeps both subnets at the busy pace, and a call that comes meanwhile waits up to 50 ms for its round.
No message or format changes, and a network of one subnet behaves as before.

**Limits.** Liars still waste their own turns. Each costs 50 ms, or just under a rank delay more if they are as late as [B4 allows](../ranking.md#what-liars-can-still-do). The first slice after a pause still depends on watches.

**Independent attack.** On real processes, with 4 and 7 nodes a subnet, no honest maker lost a turn or was seen to be demoted, under seven lies at both ends, crashes, restarts and pauses. With one call across about every 1.2 s,
the destination made 10 blocks a second for 3, and the median call took 20 to 130 ms longer. That tester did not try 13 nodes, or liars that hide finality.
