# Bug 4462: restored nodes waited for a leaver

**Who found it.** A tester of [bug 4000](bug-4000-a-lost-epoch-stopped-a-subnet.md)'s fix. The backup was from before a replacement, and the safe copies from before its activation. All four present members ran, but three waited for the leaver and refused the newcomer's links. The other subnet knew the epoch. Nothing was lost.

**Cause.** A restored node asked the other subnets only once it had caught up with every member, and those were the members of the backup's epoch.

**Fix.** While it waits for a member, it also asks the other subnets every 10 s. A proof that comes back passes `epoch.checked` like any other. Answers from that time are forgotten, so the wait ends on the same evidence as before, and the skip still waits for every member of the new epoch.

Asking from the start was rejected, by reasoning alone. A survivor may hold a chain that contradicts the proof, and should have time to be heard first.

**Cost.** Such a restore takes about 13 s more than one whose key folders have the proof.
Take a chain that has gone on without a handover which another subnet knows, and has not yet renewed its shares. If it is restored from before that handover again, and its survivors are silent for 13 s, the restored nodes enter the lost epoch if they have its shares. They then wait for those survivors, and save nothing. Any message between the subnets could already cause that, as [bug 4001](bug-4001-a-stranger-stopped-a-restored-network.md) says of empty nodes. The second fix narrows that.

**Test.** The simulator's `it_learns_its_epoch_from_another_subnet_though_a_member_of_the_backup_has_left`. The tester's script passes on real processes.

## The second fix

The first fix was for members that have left, and took the proof whoever was silent. A restored node now takes an unconfirmed proof only once each member that it still waits for has other keys or addresses in that epoch, or has shown a proof itself.
It would have to wait for the others in the new epoch too, so this delays no restore. It also covers a proof that a stranger or a slice brings.

**Test.** `restored_nodes_enter_no_lost_epoch_while_a_survivor_is_silent`.

**What is left.** If the only silent survivors are members that the lost epoch replaced, they look just like leavers.
The nodes then wait for the newcomer, and save nothing. The survivor keeps its chain, and the way out is to restore them again with the older safe copies.

| Option | Why it was not built |
|---|---|
| Wait until the operator names that member as gone | That is this bug again. The name is a seat's, so it would also give up a newcomer that has survived |
| Enter only once the newcomer is seen to run | The likely fix, and it delays no restore. But its links are refused until then, and the exchange outside links names nobody. The node would have to try a handshake with the keys in the proof |
| Leave the epoch again when the survivor speaks | A node never signs for an earlier epoch again, and a leaver that lies could send nodes back and forth |

`restored_nodes_enter_no_lost_epoch_while_the_member_that_it_replaced_is_silent` is expected to fail.
