# Bug 3661: a node with a wrong state did not mend itself in a bare quorum

**How it showed.** Seed 170508403 of version 17. In a subnet of four, one node was down, and another had been made to miscompute again and again. It signed other roots than its two peers for the heights 23 to 25, and nothing followed height 26.
Nothing wrong was certified.

**The cause.** A node that had already executed its blocks again waited for four more heights before it did anything else, or raised the alarm. But no block follows an epoch's last. That seed orders handovers, so we take height 26 to have been one.
Version 18 gives the seed another story, so we wrote that one by hand, and it stopped for good. A reviewer found a second way by reading: after one fetch of the state, a node never repaired itself again without a certificate.

**The fix.** The wait is four heights or 2 s. While over f peers still differ, the node executes the blocks again after 4 s, and then at intervals that double up to about an hour.

| Option | Why not |
|---|---|
| Fetch the state at each repeat | A node with a wrong build would download it for ever, and finalizes nothing meanwhile |
| Repeat only where the node is outvoted | In an even split nobody is, and executing empty blocks again costs next to nothing |

**The tests** are `a_bare_quorum_hands_over_though_one_of_it_computes_a_wrong_root_again` and `a_node_in_a_bare_quorum_goes_on_repairing_itself_however_often_it_goes_wrong`. Both failed without the fix.

**The cost.** None for a call. During a real dispute every node replays its uncertified blocks now and then, and `tess_states_distrusted_total` counts that.
