# The launch on one machine

**Partly replaced:** how many replicas a pool uses is now [f + 1 or more](fuller-frames.md), and link-time optimisation is now [a profile of its own](a-quicker-install.md).

## The problem

With the [stretch](stretching.md), 104 nodes on one machine no longer collapse at the launch's rate, but holds waited 1,014 and 1,180 ms where the target is 500.

Figures are from a 32-core EPYC VM that did nothing else, one run each. Waits are a hold's median and worst-window p99, in ms. Most runs last 14 s and have 9 KiB
in a cell where the target has 50, since that saves half a minute of laying out. The VM was slower than on the day of the stretch's figures, and its speed moved from run to run.

## Where the time went

| Thread | Cores | Mostly |
|---|---|---|
| state | 9.5 | the trie 3.8, the cells' code 1.1, routing 1.0, the allocator 0.8 |
| voting | 5.9 | the kernel 1.2, the runtime 0.6, BLS 0.5, and a long tail |
| the driver | 5.2 | checking proofs, signing, and frames |
| verifier | 4.2 | signatures 2.5, first touches of memory 1.1 |
| clients | 3.6 | frames about 2, proofs 0.6 |

A tenth of the machine stays idle however many threads are ready, so it is full at about 28 cores. The voting thread then waits five times as long as it runs,
about 1 ms for each wake-up. A block took 130 ms to finalize where it needs 50, and 70 to certify where it needs 15. Near that point a small saving shortens the waits by much.

## What paid

**Fewer replicas for each pool.** Each of the driver's threads sent a frame to all 13 replicas every 10 ms, with about seven requests in it. We expected to save only
those frames. But a replica that gets no calls also seals no batch, and so sends, checks and waits for less in every round. At `--scale 0.8`:

| Replicas that a pool uses | Hold | Batches in a block | Cores: replicas, driver |
|---|---|---|---|
| 13 | 542, 974 | 14 | 22.1, 4.9 |
| 5 | 450, 836 | 9 | 21.6, 4.5 |
| 2 | 317, 674 | 5 | 21.2, 3.9 |
| 2, with the driver waking every 10 ms and not every 1 | 329, 1,437 | 5 | 21.2, 3.9 |

The cores hardly differ, because the stretch spends what is saved on more rounds. We guess that the long tail of the last row came from several pools choosing one replica,
which then passed its share of a block (U7). So a pool now uses one replica for every 3,000 requests a second, which is three or four here.

It does so only while blocks are over 100 ms apart. With quick blocks there is CPU to spare, and spreading the calls keeps the share that meets faulty replicas steady.
An overdue request used to widen a pool to f + 1 replicas at once. A crowded machine always has some, so a pool of several now widens only for one that has waited twice
its time with no later one answered. It applies at a round trip of 150 ms too. Its cost under faults has not been compared: [two runs with faults](earlier-benchmarks.md#the-last-runs-before-the-fixes) are all that we have. The driver's timing and counting did not change.

**Optimising the program as one unit.** Three builds ran side by side in one sale, each on a third of the nodes. Cores are scaled to 104 nodes.

| Build | Cores |
|---|---|
| thin link-time optimisation | 24.8 |
| that, with the program's code in huge pages | 24.2 |
| one code unit, full link-time optimisation, no unwinding, and huge pages | 23.0 |

We took the compiler's settings. A clean release build then takes about 8 minutes here. Huge pages need `unsafe`, linker flags and a recent kernel, and count 20 MB more
in every node's resident memory, so they are not in.

With both changes, and [less growth of memory](growth.md):

| | Hold | Each second's p99, once settled | Cores: replicas, driver |
|---|---|---|---|
| `--scale 0.4`, 20 s | 199, 339 | 234 to 272 | 21.0, 2.4 |
| `--scale 0.8`, 40 s | 264, 516 | 319 to 458 | 21.3, 4.0 |
| `--scale 1` | 332, 816 | 354 to 541 | 21.8, 4.5 |

## What did not pay

These were set from outside, in turns of 8 s within one sale.

| | |
|---|---|
| The state's and the verifier's threads in the idle class, at `--scale 1` | Far worse: holds of 40 s, and no recovery when it was undone. We had expected the most from this |
| Those threads at niceness 8, with or without the clients' thread, at `--scale 0.8` | The voting thread waited a third less, and no wait changed |
| Pinning each node to one, two or four cores | No less CPU. The idle time fell, but some nodes starved and holds took up to 7 s |

With the disks in memory, `--scale 0.8` gave 360 and 689 against 494 and 988, so three syncs in a row still cost about 30 ms a block. That is only a measurement, since nothing may skip a sync.

## What is left

**The first seconds now decide the worst window.** A sale opens at a pace of 50 ms, and the machine is full before the stretch has been agreed. Links between subnets
are opened in the same moment. At `--scale 0.4` blocks take over 100 ms to finalize for half a second, and the pace then overshoots to 120 ms and takes 2 s to come back.
At `--scale 1` the backlog of that start lasts 5 s.

Runs of 60 s with the full state are [worse](earlier-benchmarks.md#the-last-runs-before-the-fixes) than these short ones, and at `--scale 1` they get slower after half a minute. We have no profile of that yet.
