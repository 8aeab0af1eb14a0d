# Bug 1901: a bare quorum certifies nothing while one node waits for its checkpoint (open)

**Found by** [a sale on 39 machines](together.md), with 42 MiB of cache a node. All nine running nodes of a subnet were needed. One was short of CPU and 10 to 14 blocks behind, and nothing was certified for 14 s.

**Likely cause.** That run's logs are gone, so we rebuilt it in the simulator: three of four nodes run, blocks write a tenth of the cache each, and one node's workers are delayed.

| Delay of each block; of each part of a checkpoint | Longest wait for a certificate | Most blocks behind |
|---|---|---|
| 0.3 s; none | 1.8 s | 5 |
| 1 s; none | 3.6 s | 5 |
| 0.3 s; 2 s | 7.2 s | 8 |
| 1 s; 2 s | 10.6 s | 12 |

A slow processor alone does not do it, since rule `making.room` slows the subnet to match. The long waits come while rule `flow.checkpoint` has stopped the node's execution, because what it has not saved fills its cache.
A node that had already fallen behind when it became needed gave waits of 5 to 34 s, which is [bug 29](bug-29-finalizing-waits-for-a-download.md).

**Not fixed.** A stopped node could execute a block every few seconds while its peers are stalled. But a disk that hangs would then take its memory past any budget. Slowing execution as the cache fills, in step with the parts that are written, is left to try.

**Tests.** In `busy_returns::`, `a_bare_quorum_certifies_every_5_s_while_one_nodes_writes_outrun_its_disk` is expected to fail. `a_bare_quorum_with_a_slow_node_certifies_every_5_s` is its control.
