# Bug 4740: the calls of blocks that lost filled the log

**Found by** a story for [bug 4580](bug-4580-a-download-filled-the-disk.md), in the simulator.

**How it showed.** One node cast no votes, and another, which was downloading, voted only for empty blocks. A third node stopped with a full disk.

**The cause.** In each round the others logged the waiting calls, voted for them, and saw an empty block win. Rule `disk.space` counted only the calls that were executed.
So the disk never seemed short, no checkpoint was called for, and the pins kept the log.

**The fix.** When a block is final, whatever else was logged for its height counts as pending, and as kept for the pins.

**The test** is `so_do_those_that_a_node_votes_for_meanwhile`, in which that node stops without the fix. It was not tried on real processes.

**The cost.** A sum over each block's batches, and one small task for the state worker when a block with calls has lost.
