# Bug 501: a local network's upgrade would have replayed old blocks in another order

**How it showed.** A reviewer found it by reading, before version 12 was released. `tess up` upgrades a folder by running the blocks that are only in its old logs, under today's rules.
Version 12 sorts woken cells, delivers messages in batches and pools authors' shares. So two chains that raced to one cell in such a block could get the other winner, and a saved call another outcome.

**Options.** Refusing every old block with several chains would refuse ordinary folders. Comparing roots cannot work, since prices and rows differ between versions.
So a block of an earlier version keeps the earlier order, by `keeps_old_order` in four places. A network that upgrades at a stop or a handover replays nothing.

**What is left.** Nothing stops a later change of order from repeating this, except the test.
A later review found that versions before 10 had yet another order. A block of theirs with several calls, and messages between cells too, is now refused, with the advice to let the old release write a checkpoint.
We first refused any such block with over three messages. That turned away the recorded folders of versions 1, 3 and 5, whose results are right. So a race between the branches or timers of a single call is still replayed unchecked.

**Test.** `a_race_in_a_block_of_version_11_has_the_winner_that_it_had_then`, `tess_up_leaves_a_folder_alone_if_its_last_blocks_might_run_differently`.

## The gates were deleted

`tess up` now has the older program finish its own log. A node never replays a log of another version, and refuses proposals of one. So no release executes an older block, and every gate on the version of an executed block was dead code.
Their comments still spoke of a replay, and two later fixes added gates of their own. We deleted the gates on types, kept modules, measuring, traces, long rounds, standstills and the order of turns.
The last to go was `keeps_old_order`, in the delivery of messages. What reads stored data stays: the encodings of old blocks, the migrations, and the purge of the rows of version 9.

The test of the race keeps its case for the present order, as `a_short_turn_does_not_put_a_cell_behind_an_idle_one`. The test of long rounds lost its case for version 12.
