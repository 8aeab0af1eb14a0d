# Bug 4046: wipes in turn raised the suspicion of a restore for good

**Who found it.** Two testers, on real processes. Each wiped the nodes of a quiet subnet in turn, and let each serve before the next went. In about half of such rounds, a call that created a family's member then got no verdict until `tess realign`.

**Cause.** A new disk came to vouch for the chain only if it made a block and an older disk made a later one. An idle subnet makes about two blocks for each wipe, so the last old disk could go first.

The same rule was unsound the other way too. One vouching block ended the suspicion, and moved the height up to which all disks vouch. So a liar or a lagging survivor ended it for good. If its block was the first after the restore, nothing was suspected in that block at all.

| Option | Verdict |
|---|---|
| A wiped node serves only once the chain has recorded its disk | It needs its own turn and f + 1 others', so each repair takes longer, and a liar can prolong it |
| Restored nodes vote only for blocks that doubt | It would not need a pause, but it changes voting, and one such node beside f dead ones stops the subnet |
| A peer sends one bit, "I vouch" | The bit depends on the peer's state, which may lag |
| **A peer sends its first height, and a node takes the lowest that over f peers reach back to** | Chosen, as rule `start.first-height`. It travels in the answer that a starting node already waits for, so a wiped node's first block vouches |

**Fix.** That, and rule `restore.suspected`: a pause of 5 s raises the suspicion too, it takes over f makers to end it, and only `end_restore` moves the height. A wrong end therefore lasts until the next honest block.

Two drafts were wrong. Beginning the count again at every doubting block let f liars put off the end for a long time. Beginning it again at every pause would never have ended on a subnet whose rounds take 5 s.

**Cost.** An answer to a starting node is 9 bytes longer, and there is one more row while a restore is suspected. After an outage, rounds go at the busy pace until over f makers have made a block. In the simulator that ended before 4 nodes served, and 0.12 s after 13 did.
A restore beside f survivors or fewer now needs `tess realign`, where a survivor's block used to end the suspicion.

**Tests.** `suspicion::` in the simulator has the wipes, with and without liars, and a restore beside f nodes that vouch. `suspicion::` on the executor has the count.
