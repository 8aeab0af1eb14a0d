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

**What is left.** The node can log the other chain's handover before it stops. Its state and blocks are kept, but the folder then opens only with the other chain's keys, so "Two chains" fails.
The tester saw that in 3 of 12 tries.

With the fix, on a heavily loaded machine, no disk was written over in 16 tries of the tester's script, and each kept its chain. Twelve of those used a copy from before the start.
