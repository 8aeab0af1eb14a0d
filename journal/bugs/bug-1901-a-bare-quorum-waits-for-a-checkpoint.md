# Bug 1901: a bare quorum certified nothing while one node waited for its checkpoint

**Found by** [a sale on 39 machines](../together.md), with 42 MiB of cache a node. All nine running nodes of a subnet were needed. One was short of CPU and 10 to 14 blocks behind, and nothing was certified for 14 s.

**Likely cause.** That run's logs are gone, so we rebuilt it in the simulator: three of four nodes run, blocks write a tenth of the cache each, and one node's workers are delayed.

| Delay of each block; of each part of a checkpoint | Longest wait for a certificate | Most blocks behind |
|---|---|---|
| 0.3 s; none | 1.8 s | 5 |
| 1 s; none | 3.6 s | 5 |
| 0.3 s; 2 s | 7.2 s | 8 |
| 1 s; 2 s | 10.6 s | 12 |

A slow processor alone does not do it, since rule `making.room` slows the subnet to match. The long waits come while rule `flow.checkpoint` has stopped the node's execution, because what it has not saved fills its cache.
A node that had already fallen behind when it became needed gave waits of 5 to 34 s, which is [bug 29](bug-29-finalizing-waits-for-a-download.md).

**An attempt, which was undone.** Its code is in the commit "Try resting between blocks while a checkpoint is slow". The node uses up its room at full speed, and then stands still. The attempt throttles it first. Once the room left is under eight recent blocks' writes, and under three quarters of the budget,
it rests after each block for as long as writing four parts of the checkpoint would take beyond 4.2 s, up to 2 s. That changes only when a final block is executed. No vote, message or result changes, and the node stops at the same bound on memory.

**Options.** A stopped node could execute a block every few seconds while its peers are stalled. That was not built, since a disk that hangs would take its memory past any budget.
The others were each run once for a simulated minute, with blocks delayed by 1 s. The table has the longest wait in seconds, for each delay of a part.

| Throttled when the room is under | Rest | None | 1 s | 1.5 s | 2 s | 3 s | 5 s |
|---|---|---|---|---|---|---|---|
| never | | 3.6 | 4.6 | 7.0 | 5.01 | 8.0 | 10.3 |
| 4 blocks and a quarter of the budget | 2 s | 2.6 | 4.0 | 6.2 | 5.2 | 5.5 | 7.3 |
| the same | 3 s | 3.6 | 4.0 | 6.0 | 4.2 | 5.2 | 7.2 |
| 4 blocks | 2 s | 2.5 | 3.5 | 4.0 | 4.5 | 5.3 | 3.2 |
| the same | 2.5 s | 3.5 | 3.5 | 4.0 | 4.5 | 4.0 | 4.0 |
| 6 blocks | 2 s | 2.6 | 3.4 | 3.2 | 3.4 | 3.5 | 3.2 |
| the same | a part's write | 2.2 | 2.5 | 3.7 | 3.2 | 4.0 | 6.0 |
| 6 blocks and three quarters | a part's write | 2.2 | 2.4 | 3.7 | 3.2 | 4.0 | 6.0 |
| 8 blocks and three quarters | a part's write | 2.2 | 2.6 | 2.7 | 3.2 | 3.2 | 3.2 |
| 6 blocks and half the budget | a part's write | 2.2 | 2.6 | 4.0 | 4.2 | 3.2 | 3.7 |

The first guess was that the last quarter of the budget would do, but it holds only two of these blocks. A fixed rest also costs a node whose disk is quick: with blocks delayed by 0.3 s, 6 blocks and 2 s ran 18% fewer messages.
The last row was built first, as the narrowest that passed. It slowed a lone node whose parts took 1 s, which failed `retained_heights_outlast_writes_that_outrun_the_checkpoints`.
So rests now begin only where a stop would break the 5 s. With that, six blocks and half the budget waited 5.3 s for parts of 3 s, so the rule became eight and three quarters.
**That did not help: the wait is the same 5.3 s, its cause is not known, and the test of other speeds fails.** This last build waits 3.6, 3.9 and 4.3 s for no delay, 1.5 s and 2 s. The case of 5 s was not reached.
That first build also handed blocks over singly on a quicker disk, and [bug 713](bug-713-replay-outgrows-the-budget.md)'s expected failure then passed. That is left to follow up.
The test's own case had moved from 10.6 s to 5.01 s without any throttle, so one case says little, and a second test has three more.

**Its cost.** Nothing changes while a part is written within a second, or a node has room for eight more blocks. With slower disks these runs had 5 to 10% fewer messages.
A throttled node that the subnet does not need falls behind up to eight blocks sooner.

**What it would leave.** The subnet still goes only as fast as the disk that it needs, so a new call waits behind several throttled blocks. The rests cover about 16 s, so a disk that takes much longer over one part still stops a bare quorum.
The sale on 39 machines has not been run again, so that this was its cause is still an inference.

**With pages and twigs it is still open.** The longest waits were 2.6, 4.6, 6.3, 4.3, 4.8, 5.3 and 7.3 s, for parts that take 0, 1, 1.5, 2, 2.5, 3 and 5 s. So the test's one case, of 2 s, passed by its phase, and the test now has 5 s too.
The next thing to try is a bounded overdraft: while f + 1 peers are stalled, a stopped node executes a block every 3 s, until it is a quarter over its budget.

## The fix

The case of 2 s failed again, with 6.2 s, when another change moved its phase. So the overdraft was built, as rule `flow.overdraft`. It does not wait for peers to say that they are stalled, since a node that is current does not ask them.
It goes by the heights that they have executed. The longest waits are now 3.2, 3.2, 3.5 and 3.4 s for parts of 1, 1.5, 2.5 and 3 s, and parts of 2 and 5 s pass too.

**Cost.** A node that the subnet needs can take a quarter of its budget more, and one block.

**Limit.** By calculation, a disk that stays slower than one block in about 3 s uses the overdraft up, and then stops a bare quorum as before. A cure for that must make blocks write less, and not only run them later.

**A quarter was too little for a small cache.** [Bug 3521](bug-3521-spills-filled-the-index-with-dead-twigs.md)'s fix moved the phase again, and parts of 3 s waited 6.7 s. A trace of the parts showed that a checkpoint's last part, or an old pin's spill, can free next to nothing.
The node then gained 3.3 MB between two writes that did, against an overdraft of 2 MiB. So the overdraft is now 64 MiB, within a quarter and a half of the budget. That changes nothing from 256 MiB up. The longest waits, in seconds:

| A part takes | 2.6 s | 2.8 | 3 | 3.3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Before that fix | 3.5 | 3.5 | 3.4 | 3.2 | 3.5 | 3.5 |
| With it | 3.4 | 6.3 | 6.7 | 3.5 | 3.3 | 3.2 |
| No spill of old versions while the state is full | 3.4 | 6.3 | 6.7 | 3.5 | 3.3 | 3.2 |
| Parts of twice the size while it is full | 3.5 | 3.5 | 5.0 | 3.3 | 10.0 | 3.2 |
| **An overdraft of half the budget** | 3.4 | 3.2 | 3.4 | 3.5 | 3.3 | 3.2 |

**Tests.** `a_bare_quorum_certifies_every_5_s_while_one_nodes_writes_outrun_its_disk` and the tests of other speeds beside it. `a_bare_quorum_with_a_slow_node_certifies_every_5_s` is their control.
