# Bug 3000: with slow clocks, `tess realign` dropped the messages of saved calls

**How it showed.** On real processes. A subnet was restored on machines whose clocks were 20 s slow, and five more payments to another subnet were saved. `tess realign` exited with 0, and none was credited.

**Cause.** A slice's stamp was its date, and `realign` freed every slice that was dated before the peer's last. [Bug 36](bug-36-streams-after-a-restore.md) had noted that assumption, and nothing checked it.

**Fix.** [Slices name their runs](../restores-without-clocks.md), and the peer says how far it has got in each.

**Also mended.** If both subnets were restored to different histories that had got equally far, neither `realign` found anything to move, and the stream stopped for good. `realign` now also compares the stamps of the last slice freed.

**Tests.** Execution's `restores_and_clocks` plays 100 stories each for one restored subnet and for two, in which clocks step by up to an hour either way and a subnet goes back to any backup of any of its histories.
It also has streams as version 15 wrote them. On real processes, `realign_delivers_a_message_that_is_dated_before_the_last_lost_one`.

## The liar's case

A maker that names its old incarnation after the restore, with clocks so slow that they hide the pause, could still make its block's slices pass for taken. A test showed the dropped message.

Refusing while the restored subnet's time is behind the peer's last date from it would hold only until the clocks passed that date. The restored makers know more: each names the height at which it joined.
So since version 18 `realign` refuses if a slice that seems taken was made at or above the lowest such height, and `--backup-height` then decides. A liar that names a low height only brings about the refusal.
Liars would have to make every block until `realign` has ended, or every honest maker so far have joined after their block. The test is `a_liar_and_slow_clocks_cannot_make_realigning_drop_a_message`.
