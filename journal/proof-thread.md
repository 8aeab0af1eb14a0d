# A thread for clients and their proofs

**Partly replaced:** borrowing the trie under a lock is now [reading beside execution](concurrent-versions.md).

**The problem.** Clients' sockets ran on the thread that votes, and their proofs on the thread that executes. A flood of reads
delayed both. Each frame of reads also woke the two threads four or five times, and 104 nodes share 32 cores, so a cure that added
wake-ups would have cost more than it gave.

| Option | Verdict |
|---|---|
| A thread for the sockets alone | A read would cross four thread boundaries in place of two. Not built |
| Make proofs on the voting thread when the state is idle | The fewest wake-ups, but proofs would delay votes. Not built |
| Let other threads read frozen versions while a block runs | Reads would never wait, but a read marks nodes and loads cold ones, so the trie's arena would have to be rewritten for sharing. Not built |
| A thread for the sockets that also makes the proofs, and borrows the trie between the worker's jobs | Built. A read crosses no boundary |

The proofs are a state machine of their own (`replica/src/proofs`), which hears of certificates and outcomes from the core. So the
simulator runs the same code within the replica's poll. The lock between it and the state worker is not simulated.

The worker has priority, and waits for at most one proof. That alone would starve clients of their outcomes whenever execution falls
behind and blocks follow without a gap, so the worker then allows one turn between two blocks. Reads still wait while a block runs,
as they did.

## What it cost

One subnet of 13 at its share of the launch (`onsale --subnets 1 --scale 0.125 --seconds 16`), with rounds of 120 ms. The three builds
ran side by side on an otherwise quiet 32-core Xeon VM. Each cell is one node's CPU in ms a second, then wake-ups a second.

| Run | Build | Voting | Clients | State | Whole node | Worst p99: look, hold |
|---|---|---|---|---|---|---|
| 30 ms, seed 1 | before | 95.2 / 925 | | 99.5 / 181 | 239.8 | 50, 294 |
| | own thread | 69.8 / 499 | 33.3 / 538 | 92.1 / 31 | 239.6 | 49, 292 |
| | and calls do not wake the core | 67.5 / 403 | 31.0 / 538 | 92.0 / 30 | 237.4 | 49, 292 |
| 30 ms, seed 3 | before | 97.8 / 946 | | 101.0 / 184 | 246.0 | 50, 295 |
| | own thread | 73.2 / 499 | 35.4 / 542 | 88.5 / 24 | 243.2 | 48, 294 |
| | and calls do not wake the core | 67.7 / 407 | 32.5 / 540 | 88.1 / 23 | 234.1 | 48, 292 |
| 0 ms, seed 2 | before | 86.0 / 555 | | 101.9 / 179 | 232.0 | 21, 178 |
| | own thread | 70.5 / 405 | 24.6 / 202 | 91.2 / 24 | 230.4 | 19, 184 |
| | and calls do not wake the core | 66.5 / 320 | 21.7 / 209 | 92.4 / 25 | 228.1 | 19, 180 |

The voting thread does 23 to 31% less and the executing one 8 to 13% less. We expected the whole node to save about 4%, and the thread
alone (`1682a49`) saved about 1%: it took away wake-ups for reads, and added one for each frame with calls. A call waits for the next batch
anyway, so the core now takes calls when it is awake for something else. With that the node saves 1 to 5%, which is little more than
the noise between builds. Of the new thread's 540 wake-ups, about 330 are the timers of the emulated delay, which a real network does not need.
A profile of it is flat, with 40% in the kernel.

**When cores are short, we do not know.** A thread that is preempted while it holds the trie does delay a block. All the runs below
missed the target with both builds, and they disagree. This must be measured again, with 104 nodes on a quiet machine.

| Conditions | Median hold before, ms | After |
|---|---|---|
| a load average of 57; after is without the last step | 1,307 | 1,669 |
| four cores each; the runs filled the disk, and only one of six kept its nodes to the end | 363 | 2,212 and 2,646 |
| four cores each, at a load average of 125 | 11,898 | 10,089 |
| the same, at 140 | 5,874 | 4,101 |

## Subscriptions

Sending every subscriber a proof at each height would cost a proof and, in a browser, a pairing. Recording each block's writes to match
against ranges would put work on the executing thread. We compare instead: the hash of the smallest subtree that covers a range costs
one descent. That subtree also holds the range's neighbours, so when it differs we make the proof and compare its entries before sending.
Nothing is queued for a subscriber, so a slow one gets the newest state.

The heartbeat is a whole proof and not just a path to an unchanged hash. That costs bytes for a large range that never changes, but every
update stands alone, and a gateway can hand the last one to a new subscriber.

## Pages of one height

Keeping every version for 10 s would be 200 of them at 50 ms a block, whether or not anyone pages. Using the heights that are pinned for
snapshots costs nothing and works at any replica, but they are up to 5 s old, so a client that had just seen a newer height would wait
that long. So a height is retained only on request, and readers share one for 250 ms. The price is that a reader must stay with one replica.
Old versions that no checkpoint holds cannot be evicted, and a stranger must not be able to stall execution with them, so they are dropped
early when memory is short. We have not measured what 40 retained versions take under load.
