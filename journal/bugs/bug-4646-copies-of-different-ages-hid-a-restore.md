# Bug 4646: copies of different ages hid a restore

**Found** by a tester of version 19's restores. All four folders went back to copies, two of them from before the subnet's last `realign`. Each node knew its folder for a copy, but nothing was suspected, and a name got a second cell.

**Cause.** A copy does not wait to join, so it took its own old round for its first height. That was below the last `end_restore`, so it vouched, and the newer copies took that height over from f + 1 peers.

**Fix.** A copy's first height is the round in which it is repaired. Until then it tells its peers none, and its blocks name their own round, or what over f peers reach back to.
The round in which its signer starts would not do: n - f old copies can start each other, and then catch up with a newer one.

**Test.** `copies_of_different_ages_count_as_a_restore_until_the_operator_ends_it`, in the simulator.

**Cost.** None is known.
