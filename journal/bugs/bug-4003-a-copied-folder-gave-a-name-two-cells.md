# Bug 4003: data folders that went back by copy gave a name a second cell, which hid the first

**Fixed in part.** Found by a tester, from a line in SECURITY.md.

**How it showed.** Subnet 0's folders went back to copies from before a family gained a list. It created a second, empty `lot/vase`, `tess realign` exited with 0, and a read gave 500 or nothing, by which subnet answered first.

**The cause.** A copied folder vouches for its chain, so nothing is suspected. `realign` looked for no doubles, and every client took the first cell that it was shown.

**The fix.** [the comparison](../comparing-a-restored-subnet.md) lists the members of every home, and closes the family if a name has two. Both clients hear all the subnets that they have asked, and fail on two cells. Deleting the second cell used to leave a row that kept the name on that subnet, so the next request made a third. `learn_member` removes that row, on proof of the living cell.

**What is left.** The second cell can still be made before `realign` is run. It is then never handed out by a client that reaches both subnets, but a creator's own request gets it.

**The tests.** `a_name_that_has_two_cells_leads_to_neither_until_one_is_deleted` on real processes, `a_name_that_a_copied_folder_gave_a_second_cell_is_closed_until_that_is_deleted`, and "a name that has two cells leads to neither" in TypeScript.

**The cost.** A search takes as long as the slowest subnet that it asks, and at most 1 s longer than before.

## The second fix

The contents of a copy cannot tell, but the file system can: a copied file has a new time of birth. So the node keeps a file that holds its own time of birth, and a folder in which the two differ gets a new first height (rule `start.copied`).
A few copies take over their peers' first height, as wiped nodes do. Over f of them doubt the chain, and all of a restore's gates close.

| Choice | Other options, and why not |
|---|---|
| The time of birth | The time of the last change moves with `chown -R`, which Kubernetes can run at every start. Some file systems give a file another inode at each mount |
| It only resets the first height | Marking the copy as `restored` would make it wait for every member and subnet, and tell it that it has nothing to keep. A lost chain's disk is often a copy |
| Not in a network of one subnet | There `realign` has nothing to compare, so each move would need an operator for nothing. [Bug 814](bug-814-move-forgets-idempotency-keys.md#copies-and-snapshots) later reversed this |
| A launcher excuses a copy of its whole folder | All subnets have then moved together, and people do copy their projects |

**Tests.** `a_folder_that_is_put_back_by_copy_counts_as_restored`, and `a_network_whose_whole_folder_is_copied_suspects_no_restore`.

**Cost.** Moving over f of a subnet's folders at once now needs `tess realign`. Each start writes one more small file.

**What is left.** A snapshot of the disk keeps the time of birth. Only another subnet can know that such a subnet has gone back. The next thing to try is that nodes ask the other subnets after a pause for the newest header that they have of this one, and do not vouch if they lack it.
That needs a new message, and a limit on the wait, since a restart must not depend on another subnet. It would miss a loss of which no subnet has seen a header.

## The third fix

[The other subnets are the witnesses](../witnesses.md). They are sent a slice for each change of owners, families or another shared setting, and one after each pause. A head that shows a lost slice makes the restore certain.

**Tests.** `data_folders_that_go_back_by_copy_create_no_second_cell_before_realign` now passes, with the others in `witnesses.rs`. `a_disk_that_goes_back_to_a_snapshot_counts_as_restored` runs on real processes.

## What no rule can notice

Take two histories. In one, a subnet's nodes stop at height h and start again. In the other they go on, take a change, and then start on snapshots from h. The files and the clocks are the same in both. So a node can tell them apart only by a message from someone who saw a later block.
In the first it must open without an operator. So it also opens in the second, whenever no such message comes:

- **The network has one subnet, or all subnets go back together.** Nobody is left who saw one. No name gets two cells, if the subnets go back to the same moment, but retired keys count again.
- **Every subnet that has the change is silent.** A silent peer may be down for good, so any wait must end. This one ends after 10 s, and the subnet closes as soon as such a peer is heard.
- **The change had reached no other subnet.** That takes a block or two, or for a peer that is down, until it is back. Answering the call only then would let one subnet's outage stop all handovers, when one may be urgent.

The chain must also have stood still for 5 s for the calls to wait. If the snapshot is younger than that, they run until the first peer is heard.

`a_subnet_that_goes_back_while_its_peers_are_down_creates_no_second_cell` is expected to fail.
