# Bug 235: an intact node gave up its chain for a higher one

**How it showed.** In [bug 234](bug-234-second-chain.md), three nodes founded an empty chain, which overtook the true one at height 36. The nodes with intact disks then fetched its snapshot, and wrote it over the last copies of all data.
The same happened to a disk that turned up after its subnet had been restored from an older backup.

**Cause.** A node took any genuine certificate of a greater height. Within the fault assumption there is only one chain, so nothing checked that.

**The difficulty.** A header names its block but no ancestors, and peers prune blocks after a minute. A higher and later certificate of another chain looks like any other.

| Option | Why not |
|---|---|
| Ask the peers for the certificate at the node's own height | They keep 1,024, and only in memory |
| Put the first block's hash in the state | It misses a restore, and networks that exist have no such row |
| Keep block hashes in the state, thinning with age | A write for every block, and it misses a short lost suffix once that is old |
| Keep every block's hash | 55 MB a day at the busy pace |
| Keep the chain's gaps in time (rule `catch-up.same-chain`) | |

Only the last was built. A quorum cannot run two chains at once, so whatever one chain lacks was made while it stood still. The list takes at most 4 KB, and is written only after a round of 2 s or more. A block of the same chain is never
inside a gap, whatever the clocks did, so there is no false alarm. The node needs only the date of its own last final block, so folders of old releases are protected too.

- The check comes before the download and not after it, because consensus goes ahead of a download (J10), and would have logged the other chain's blocks. The proof is asked for with the first pieces, which wait for it, so it adds no round trip.
- One peer's word does not stop a node, even with a proof. A liar could keep a lost state, and stop every node of a restored subnet at each start.
- A certificate of another block no longer makes a node distrust its own execution (H2).

**What is left.** A fork goes unseen if the subnet stood still for under 2 s, if its gap has been pushed out of the list, or if the clocks were set back to before the lost blocks and the new chain has overtaken them.
A restore that an older release carried out left no gap in the list.

**Tests.** `a_node_stops_with_its_state_intact_if_its_peers_are_on_another_chain` has 16 forks, restored or founded again, from 1 s to 2,000 s old. It and `one_peer_with_a_lost_chain_neither_stops_a_restored_node_nor_leads_it_away` fail without the rule.
`the_last_intact_node_stops_beside_a_second_chain_and_the_subnet_is_restored_from_it` follows the manual on real processes.

With this change, `a_node_returns_though_the_calls_during_one_download_outgrow_its_memory` once missed its probe: the node returned in 21 s instead of 32, too soon to need its spool. Other changes to the timing brought it back to 33 s. The test now also withholds the first pieces for 10 s, and so no longer rests on that chance.

## The second fix

The cases under "What is left" are now told by [incarnations](../incarnations.md), which use no clock. A node also checks every final block that it holds, and not only the newest: by reading, that may be the other chain's last block of an epoch.

**Tests.** `a_node_keeps_its_chain_though_the_clocks_were_set_back_for_the_other`, `a_node_keeps_its_chain_though_the_other_has_since_stood_still_very_often`, and execution's `ancestry::tests`.

**Wrong guess.** We first asked for a proof of every state. Nodes whose disks have all rotted can give none, and no longer mended each other, as three tests of `cold_states` showed.

**A changed test.** Afterwards, none of the six times in `batches_that_could_not_be_read_back_are_tried_again` needed the batches, so its check of its own story failed, though every call was answered. A time between them did need them.
We did not find which change had moved it. It still plays those six, with the same demands, and then the seconds between until one needs the batches.

**What is left now.** Only the gaps speak for lost blocks of version 13 or older, and for those whose makers have each started over 1,024 times since.

## The third fix

Both cases had one cause: the check answered "not lacking" when it could not know. It now has three answers, and only *present* lets a state replace another.

| On *unknown* | Why not |
|---|---|
| Stop, as for another chain | Every node that missed the upgrade from version 13 would need its operator, and so would one that a liar had picked |
| Copy the folder and go on | It needs as much room, and hours for a large state, which a rename does not |
| **Move the files aside, raise an alert, and join as an empty node** | chosen. A refresh just asks for a new folder |

A liar can fill its own list in minutes, and so make its own block unknown to a node that stopped just after it. So it is also proof that the incarnations of over f makers went on past that block. It takes over f peers with genuine certificates to set a disk aside, as it does to stop a node.

Reading the code for false alarms found four, each of which needed a rule.

- A skip block or an epoch's first names no incarnation. If the checkpoint is of one, the node reads its makers' latest blocks from its own state.
- Every start puts the epoch's last block from the key folder into the store. After an upgrade from version 13 that names no incarnation, so a wiped node would have set its empty disk aside for ever. A block that follows a gap is not the node's own, and needs no proof.
- Three nodes that are restored from version 13's backup have one source, the survivor, which is too few to set anything aside. They hold only copies, so they take an unknown state.
- A chain of skip blocks alone has nothing to lose.

**Tests.** Execution's two expected failures now demand *unknown*, and `a_liars_forgotten_block_is_proven_by_over_f_makers_that_went_on_past_it` is the liar.
`a_node_of_version_13_sets_its_files_aside_before_it_takes_a_later_state` runs real nodes on that version's archive.

**What failed.** We also wrote both stories for the simulator, with 1,026 real restarts of each maker. On a busy machine the liar's took over two minutes and passed, and the fork's took eleven and failed: the returning node stopped, as for another chain, and set nothing aside.
That keeps the data too. We suppose that some restarts made no final block, so that the lists were not yet full, but did not confirm it. Neither story was kept, so no test takes a whole node through a full list.

A second reader found the story at fault, by reading alone. A list gives *unknown* only if it is full and its oldest entry ends at or above the lost block. Otherwise it still covers that height, and proves the block absent.
The story's 1,026 restarts push out at most two entries, fewer if a proposal never became final, while the lost chain ran on for over 2 s. One maker's *absent* decides, and so does a gap. The node then stops with its files untouched, which was true and safe.
Only *present* lets a state replace another, and that needs the block's own incarnation in the list, however full it is.

**Cost.** Such a node fetches the whole state, and not only what differs. It counts as one of the f until it serves.

**What remains.** *Present* rests on the newest block's maker. If every lost block is by a liar, or by a node that was cut off at once and ran on through the restore, only the time gap tells. We considered demanding over f makers always.
But no incarnation goes on past a restart of all nodes, so each node that then stayed down would set its disk aside. [SECURITY.md](../../SECURITY.md#limits) states it.

## The fourth fix

The state now knows when it has been restored, since over f makers then name a new first height ([bug 4046](bug-4046-wipes-in-turn-raised-a-suspicion.md)). It keeps those heights as a third list, of *forks*. So over f makers can be demanded just where one is not enough: above a fork. A restart of all nodes records nothing, and costs nothing.

A liar among those makers can only widen a fork, which turns *present* into *unknown*. A full list merges its two oldest, for the same effect, so nothing is forgotten and no date decides.

| Option | Why not |
|---|---|
| Record the hash of the first block after the restore | A liar can make that block, and the same one on the lost chain |
| Record the height at which the suspicion began | With the clocks set back, a liar's blocks can put that above all the lost ones |

**Test.** `lost_blocks_pass_for_no_ancestors_though_their_maker_ran_on_through_the_restore`, on the executor. No test takes a whole node through a full list of incarnations yet.

**Cost.** 16 bytes of state for each restore. A node that stops within the first f makers' blocks after a restore, and later needs a snapshot, sets its files aside. A backup of those blocks needs a new folder.

**What remains.** A restore that left no record: unmarked copies of data folders, one by an older release, and the few blocks before over f restored makers have had a turn.
