# Bug 4463: the last copy of a lost chain was written over after a handover

**Found** by a tester of version 18's restores. A subnet was restored and renewed its shares, as the manual now says, and then a node was started on a disk of the lost chain.
With the present key folder it took the new chain's snapshot in 6 of 12 tries, and served 50 where its disk had the saved 505. With its own old keys that happened in 1 of 11, and without the renewal in 0 of 9. Version 17 did it in 2 of 3.

**Cause.** The handover's proof fits the old blocks by height and date, so the node enters that epoch, and fills the gap from above with the other chain's blocks.
`AncestryCheck::ask` took any state below the newest final block as its own, if execution stood at no gap. Only a wrong root made it ask for a proof, so it was a race between execution and the offers.

| Option | Verdict |
|---|---|
| **Ask for the proof unless the node's blocks reach that height, hash by hash** | Chosen. It only adds a question, and also covers a gap that a replay has yet to reach |
| Take no block into a gap whose parent is not the node's own | Not built. The node would then count as stranded, and rule `epoch.skipped` relies on seeing the fork in its tip |
| Prove the ancestry before entering an epoch across a gap | It would also end what is left. But a subnet that is restored from before a handover has nobody to prove it, so it needs a design |

**Test.** `a_node_keeps_its_state_though_the_other_chain_has_changed_its_epoch`, in the simulator. Without the fix, the node serves the other chain.
Two earlier forms of it passed without the fix, since the simulated node computed its wrong root before the offers came. It needs a slow state worker.

**Cost.** While a node fetches a state that its blocks reach, it hashes those blocks each time that it asks for offers. That was not measured.

**What that left.** The node could log the other chain's handover before it stopped. Its state and blocks were kept, but the folder then opened only with the other chain's keys, so "Two chains" failed.
The tester saw that in 3 of 12 tries.

With the fix, on a heavily loaded machine, no disk was written over in 16 tries of the tester's script, and each kept its chain. Twelve of those used a copy from before the start.

## The second fix

It is rule `epoch.linked`. A node that enters an epoch across a gap logs nothing of it until the gap is linked to its own blocks: by hash, by a state whose ancestry is proven, or by the members' skip.

| Option | Verdict |
|---|---|
| Prove the ancestry before *entering* | The key folder may have the proof already, and no node may then start in the earlier epoch. A survivor must also be in the new epoch to report that it is stranded, and to be heard by restored nodes |
| **Enter, but hear no block and hold the log back** | Chosen. Consensus still says where it is, so restored nodes do not wait for it. A skip needs no proof, which was the objection to proving |
| Log all, and cut the log's end off at a start with older keys | It destroys votes and batches when an operator has only put back an old key folder. And with the newer keys, the other chain's blocks would be replayed on this chain's state |
| Log all, and take it back when the node stops | An operator who sees the mistake, and kills the node first, would lose the folder |

Three things had to wait besides blocks. A mark of the other epoch would have kept every copy from voting below its round, in that chain's own next epoch. A header, signed for a root that came of two chains, would have
contradicted every copy's later replay. And the old shares stay, unless the node has lost its seat: a leaver has nobody to link its gap, and must erase them.

The node still keeps the proof in its key folder, and may still execute the other chain's blocks in memory. Step 5 of "Two chains" therefore puts back that node's safe copies too.

**Tests.** `a_lost_chain_is_brought_back_from_a_disk_that_has_run_beside_the_other_chains_epoch` plays the manual's steps, after a stop and after a kill. `a_node_logs_no_handover_of_the_other_chain` now passes.
Both passed without the fix at first, since the simulated node stopped before its first sync. They hold the offers back for 6 s. The tester's script kept the chain in 12 tries of 12, in its three forms.

**Cost.** A node that is two or more blocks behind at a handover neither votes nor serves until it has fetched them, which takes a round trip for each 128. One that needs a snapshot votes only once that has been fetched for half a second, or is complete.

**What may be left,** by reading alone. A lost disk that stopped at the very last block of an epoch has no gap. If the restored chain has skipped to that epoch, its blocks follow that one, and the node logs them before it stops.
The folder still opens, but its copies would replay those blocks on their own state.

## The third fix

The simulator showed it: the disk came back with ten blocks of the other chain. The case is not so rare, since a node without the staged release stops just there. And the hashes then also lead on to the restored chain's next epoch, which the manual has it begin.

A state now records the last first block to which its chain has skipped, and each answer to a peer's question says so. A node that was not serving at a handover is linked only once over f peers have skipped nothing past its own blocks, or once it has computed a certified state.

| Option | Verdict |
|---|---|
| Give a chain that has skipped another first block | It would end the whole kind. But consensus begins on that block before the members agree to skip |
| Go by the makers' first heights | Restored nodes that then take this disk's state have high ones too, and may need its vote |
| Wait for a certificate | After an upgrade all nodes are in this position, and none could vote |
| **Ask the peers** | Chosen. A node needs more answers than that before it votes anyway |
| Hear no block meanwhile, as across a gap | The slower nodes would miss the first proposal after each upgrade. So without a gap it hears them, and holds its log back |

**Test.** `a_lost_chain_is_brought_back_from_a_disk_that_stopped_at_the_last_block_of_an_epoch`, with and without a mark of the next epoch, a further handover, and a kill. It failed without the fix.

**Cost.** One row, and one byte in an answer, or nine after a skip.

**The limit.** A node that has had those answers, and then runs on, cut off, with no block of the new epoch, is not asked again. Its operator would have to name a running node as gone.
