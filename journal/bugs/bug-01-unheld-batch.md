# Bug 1: a block was finalized whose batch nobody held

**How it showed.** Two liars of thirteen, or one of four, had a block finalized that no honest node could execute. The subnet went on
finalizing and never executed again, even after a restart of every node. Without any liar, an honest node could also vote for a
block whose batches were not in its log, which breaks rule D1.

**Cause.** A batch that a node had fetched for one block was held for that block alone. `Pool::check` of a second block that named it
found it held, and noted nothing. If the same poll finalized a rival of the first block, the batch was freed before the vote pinned
it, and `Batches::log` skipped it in silence. The vote still went out.

**Fix.** A block that has been found fit for a vote is itself a reason to hold its batches (rule A8), so nothing depends on the order
of a poll's outputs. A node that would still vote without a batch halts before the vote is signed. Debug builds check the pool's
tables as they run, and every simulation compares each honest vote with that node's synced log.

**Tests.** In the simulator, `lost_batches::a_node_keeps_the_batches_of_a_block_that_it_votes_for_in_the_poll_that_finalizes_its_parent`,
`unheld_batch`, and the seeded attacks `juggling` and `unscripted`. On real processes,
`lost_batches::one_liar_cannot_have_a_block_finalized_whose_batch_nobody_holds`.

**Cost.** One more entry in two tables for each block that is checked. No format changes.

**Independent attack.** On the old code the three reproducers of `lost_batches` and `unheld_batch` fail, with a vote whose batches are not in the log. So do
`juggling`'s seeds 29, 91 and 96. Every way in which the pool drops a batch was read against the vote: none lies between a block's check and its pin, since both
are in one poll. A vote during a download (J10) logs its batches like any other.
The stories were restaged for the vote to confirm. With the fix taken out again, all three still fail in the same way, and their controls pass.
The one on real processes failed in only one run of four, since it ended the attack at the first call that took 10 s. It now goes on, and failed in three runs of three.
Over a thousand [ordeals](../simulator.md#ordeals) then checked every honest vote against its log, through outages, downloads, rot and power cuts, and left a bare quorum to execute every block. None lacked a batch.
