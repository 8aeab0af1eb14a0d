# Relaying blocks and quorums

**Current.**

In the paper, every node passes on each block that it backs and each quorum that it sees. That makes the proofs short,
but a frame costs 19 to 38 µs to send and receive, and 104 nodes must share 32 cores. Real links also lose messages, when
a connection breaks or a node restarts, so some way to ask for what is missing is needed in any case. The question was
whether to relay as well.

Both are in commit 77dd40b. The set-up is that of [weak-makers.md](weak-makers.md): simulated time, 13 nodes. A frame is
all that one poll sends to one peer. Blocks here name one batch; real ones name dozens, which would widen the gap in bytes.

| Four makers are | Eager: frames and KiB a height | p50, p99, ms | Lazy: frames, KiB | p50, p99 |
|---|---|---|---|---|
| well | 623, 285 | 96, 156 | 311, 51 | 95, 155 |
| crashed | 431, 200 | 116, 306 | 215, 38 | 116, 305 |
| slow | 539, 275 | 116, 305 | 255, 44 | 116, 305 |
| equivocating | 1,646, 521 | 109, 169 | 836, 185 | 145, 313 |
| crashed, and 1% of frames lost (one run) | | 117, 295 | | 166, 389 |

We kept lazy relay: half the frames and a fifth of the bytes, for the same waits unless something is being hidden or lost.
Then eager relay is better by 100 to 150 ms at p99, out of the second that is allowed with faults.

Lazy relay sends the least that this protocol can: two frames on each link in a round. The beacon share rides with the
first vote, the maker's block *is* its vote, and the parent's quorum goes once, from the maker.

One message type, a run of blocks under a quorum for the last, does for a notarization, a finalization, catch-up and the
log. A question to everyone never gets chains in answer, or a node far behind would get twelve copies. A node 500 heights
behind in a subnet of four is level in under 300 ms.

With real signatures, a round took 1.7 ms of CPU for each node (three runs of 20 simulated seconds on one thread of a busy
32-core Xeon VM, harness included, sockets and disks not). We did not profile it; by the costs in
[signatures.md](signatures.md), most of it is the beacon.
