# Bug 501: a local network's upgrade would have replayed old blocks in another order

**How it showed.** A reviewer found it by reading, before version 12 was released. `tess up` upgrades a folder by running the blocks that are only in its old logs, under today's rules.
Version 12 sorts woken cells, delivers messages in batches and pools authors' shares. So two chains that raced to one cell in such a block could get the other winner, and a saved call another outcome.

**Options.** Refusing every old block with several chains would refuse ordinary folders. Comparing roots cannot work, since prices and rows differ between versions.
So a block of an earlier version keeps the earlier order, by `keeps_old_order` in four places. A network that upgrades at a stop or a handover replays nothing.

**What is left.** Nothing stops a later change of order from repeating this, except the test. We did not examine whether versions before 11 ordered such races alike.

**Test.** `a_race_in_a_block_of_version_11_has_the_winner_that_it_had_then`.
