# Serving the log

**Partly replaced:** keeping batches for as long as the log is now [letting them go at a pin](growth.md).

**The problem.** A review showed a power cut that stopped a subnet for good, with no liar and no damage. Groups of nodes had adopted
snapshots in turn while checkpoints were slow, so every log had a gap above the newest checkpoint. A restart dropped the blocks below
its own gap. They were on five disks, and nobody served them. The review's 3,200 random power cuts never reached this.

The missing principle is now rule J1: what is in the log is served.

| Option | |
|---|---|
| Put a snapshot's block in the log only once its checkpoint is durable | Reasoned. Consensus could not restart from the rounds that the node has voted in since |
| Keep the older blocks, and link each when its child is known to be final | The review's patch. It cures the story, but a node still serves only what it has linked |
| **Also serve the blocks that are not linked** | Chosen. The asker knows the child's hash, so the server need not know what is final |

**That was not the whole class.** Writing the argument showed a node that it left out: one that was down since before the gaps. Consensus
leads a node forwards, and cannot cross its peers' gaps. The snapshots past the gaps were only in memory, and with a bare quorum no
new one is certified without that node. We considered letting consensus jump to a certified block without its state, which needs a
new message. Instead a node pins its lost snapshot again when execution comes back to it (J2). Both stories in `power_cuts.rs` stayed
stuck before, and now serve within their 15 s.

**What it costs.** Blocks used to leave the memory after three pins, and now leave it with the log. So with a slow disk a node holds
more, though no more than a restart would load. In `onsale --subnets 2 --scale 0.1 --seconds 45 --faults adaptive --strategy starve`, the
largest replica took 324 MiB, against 308 MiB when pruned by the pins alone (5.1 and 5.2 cores; one run each on a quiet 32-core EPYC).
We did not measure it at the launch load.

## After a failed sync

Linux marks the pages of a failed sync as clean. A process that restarts can read them, and its own sync succeeds without writing
them. The review suggested writing the log's tail again. But a seal is not synced, so the tail may hold votes that have been sent, and a
power cut could tear the rewrite. So the tail is synced and dropped from the cache before it is read, and so is a checkpoint's manifest,
which had the same fault. The simulated disk now fails as Linux does. We did not try it on a real failing disk.

## The seeds

Three seeds in sixteen now force snapshots on groups of nodes while checkpoints are slow, and then cut the power. With
`--control log-not-served`, 14 of the first 600 seeds failed. The first was seed 50, which stopped finalizing, and the first to be left
unable to execute calls was seed 174.
