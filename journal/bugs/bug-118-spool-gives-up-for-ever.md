# Bug 118: a node that had spooled too much could give its download up for ever

**How it showed.** With the spool's bound of 1 GiB lowered to 16 KiB, one seed of fifty stalled ([bug 30](bug-30-downloads-that-never-end.md)). A story now shows why: a node gets no pieces
for a while, and when they come again the subnet needs it. It did not finish its download. That seed was not run again.

**Cause.** At the bound the node dropped its spool and gave up its snapshot. A quarter of a second later it chose one again, and spooled the batches after that from memory.
If those alone were over the bound, it gave up again before any piece had come. A subnet that needs the node makes no newer pin, so nothing ended that.
With the real bound it takes 1 GiB of batches in memory, after the snapshot that is chosen. By reading, a node with a larger memory budget can vote for that much, and liars can
have it choose its old, leased snapshot again. That was not staged.

**Fix (rule J10).** At the bound the node only stops spooling, until it gets a true piece or executes a block. The download goes on. If the peers have
let go of the batches that it left out meanwhile, it fetches a second snapshot (J3), as it does after rot.

**Tests.** In the simulator, with a bound of 16 KiB: `leases::a_node_that_has_spooled_too_much_in_vain_still_finishes_its_download` and
`a_node_that_gets_no_piece_stops_spooling_and_returns_once_it_does`. Both fail with the old rule, under which the second wrote over 64 MiB.

**Cost.** A stuck node keeps its 1 GiB of disk, and may finish a snapshot that is too old to lead on from. No format changes.

**Independent attack.** A reader ran both tests and read the rule, but staged nothing new. Both a true piece and an executed block end the pause, and choosing another snapshot does not depend on the spool, so it saw no way to stay paused while peers serve pieces.
