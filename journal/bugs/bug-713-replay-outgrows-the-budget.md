# Bug 713: a restarted node's cache grew to three times its budget

**Found by** the tester of the core, on real processes.

**How it showed.** After 6 s away under heavy writes, a node's cache peaked at 91 to 96 MiB with a budget of 32. Its peers stayed at 38.

**Cause.** Only what is written can be evicted, only a certified state was written, and a replay gets few certificates. `flow.checkpoint` stops execution only while a checkpoint is under way, so nothing bounded the rest.

**Fix.** When unsaved nodes take three quarters of the budget, execution is more than four heights past the certified state, and no checkpoint can begin, the node spills its newest version. At first it spilled all that it held, which was [bug 2045](bug-2045-spills-took-more-than-they-freed.md).
That is the write that old versions already had. No manifest names it, so a restart still finds only certified state, and no format has changed.

A later checkpoint may be of an older version than the spill, and must not remove segments that only the newer ones use. Downloads had the same problem, so the spill sets their `newest_at_spill`.
Versions before it are also detached, as those before a checkpoint are. Otherwise each changed path stays in memory twice: without that field a replay of small rows passed 1.5 times its budget in twelve blocks.

| Option | Verdict |
|---|---|
| Stop execution until a certificate comes | The next certificate may only exist further on, so the node would stop for good. Not built |
| Write a checkpoint with no certificate | A restart would begin from a state that nobody has checked. Not built |
| Spill only the newest version | The eight before it each hold what their blocks rewrote. We rejected it for that, wrongly |
| Spill whatever the distance to the certificate | A node with large blocks would spill before most checkpoints, and those could then not clean. Not built |

**That was not enough.** The script passed with a peak of 44 MiB, but a later run on a busier machine had 74, and six more had 49 to 61. A trace showed a second gap. A checkpoint of an old version could end with the budget still full of
unsaved nodes. The next one waited for a later certificate, and execution ran on meanwhile. Now a state that is so full writes the certified version that it has, at once.
In the simulator, with 100 to 800 ms for each part, the peak fell from 1.9 to 2.05 budgets to 1.46, of which 0.25 are the write buffer.

**Result.** Nine runs, three at a time on an overloaded machine, peaked at 48 to 61 MiB, and once at 72, which fails the script's 64. Peers that never restarted reached 62 in those runs. A tester saw 63 to 87 before the second step. All those runs spilled every version.

**The last gap.** A stop held back only the blocks that had not been handed to execution, and up to four had. So any node could pass its budget by what four blocks write. We infer that this was the 72, since
on a slow machine a block has several of the script's calls of 4.5 MB. Such blocks now wait inside the state worker, which looks at its memory before each. A node can still pass its budget by one block, or by four that have no certificate while nothing is being written.

We had meant to hand blocks over singly while memory is short. That needs a guess at the next block's writes, which a restarted node does not have, and costs a wake-up between blocks. It was not built.

**Cost.** Such a replay now writes what it changes, and waits for the disk if that is slower. A checkpoint of a version before the last spill does no cleaning, though it still removes segments that nothing uses.

**Tests.** `a_restarted_nodes_cache_keeps_near_its_budget` and `a_restarted_nodes_cache_keeps_near_its_budget_between_slow_checkpoints` in the simulator, and `spills_keep_a_long_replay_of_small_rows_to_the_budget`.
`spills_of_the_newest_version_beside_cleaning_downloads_and_rolling_back_harm_no_version` mixes spills with everything else that moves records, and with power cuts. Without `newest_at_spill` it finds a segment gone.
`a_cache_keeps_near_a_budget_that_two_blocks_fill` fails without the last step.
