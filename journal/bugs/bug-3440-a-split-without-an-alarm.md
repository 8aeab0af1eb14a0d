# Bug 3440: a subnet that split, and raised no alarm

**How we knew.** `a_subnet_that_splits_five_to_eight_stops_says_why_and_starts_again_with_nothing_lost` failed in one of four runs of CI, waiting for `tess_root_disputed`.
Five to eight at a time on a shared machine, it failed 6 times in 400. The three sets of logs that were read each showed a node that was `Syncing` for good.

**The cause.** A node whose state contradicted a certificate after it had fetched the state afresh had two ways on:

| The contradicted block was finalized | It |
|---|---|
| before the node forgot its state | went on showing its roots, until a peer offered a snapshot of that height |
| after | executed nothing, until a peer offered a snapshot *above* all that it had executed |

The second way assumed that the subnet goes on. But "after" was judged by the node's own finalized height, and a node that has just started lacks the last blocks. If the subnet had stopped at that block,
no higher snapshot ever came. The node then showed no root, so the eight right nodes saw only four that differed, which liars alone could be. They stopped, as they must, but said nothing. Nothing was lost or answered wrongly.
A node that got just that one block wrong would also never have come back to a subnet that needed it.

**The fix** leaves one way. The node shows its roots until a snapshot of the contradicted height or above is offered. It then goes back to its newest certified state, so that the snapshot is ahead of it, and fetches what differs.
The field that told the two ways apart is gone, and the first way no longer forgets the whole state a second time.

| Option | Why not |
|---|---|
| Judge "after" by the peers' heights | It narrows the race. A subnet can still stop at the very block that the node has just got wrong, which is the story of the new test |
| Go back and wait at once, without an offer | If every node replays wrongly, nobody has that snapshot, and the silence is back |

**The test** is `a_split_is_reported_though_one_of_the_five_has_just_failed_its_last_repair`, in the simulator. Without the fix no node raises the alarm. With it, the test of real processes passed 400 times in 400.
