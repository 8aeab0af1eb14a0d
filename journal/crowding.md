# 104 nodes on one machine

**Partly replaced:** the checkers' shifts are [gone](naming-batches.md), the low priority of a returning node is now [yielding](bulk-budget.md), and the limit on bots is now [one window for load](one-window.md).

At `--scale 0.4` the first row was met in runs of 20 s and missed in runs of 60. This page follows the bottleneck from there. All
figures are from the 32-core Xeon VM, and waits are the worst window's p99 of a hold.

**Read them with care.** The VM's speed moves with its host's other tenants: one build gave 412 and 1,431 ms at `--scale 0.5`, a minute
apart. So we compared the replicas' CPU with the driver's, which did not change, and believed no gain in waits from one pair of runs.

**Where it ended.** The Xeon now runs that load on 16 cores, with holds at 312 ms. The EPYC is [still full](earlier-benchmarks.md#104-nodes), and
we have no profile of it. Every choice below was made on the Xeon's evidence.

## The slow window was a stampede

`vmstat` showed 1.1 GB/s of writes at 28 s and again at 58 s, and the hold was at 806 ms. Replicas take turns at checkpoints, but
each counted its next turn from its last, and the [lull](checkpoints.md) before the sale had made all 104 write at once. Turns are
now places on the clock, and different for each subnet. We had suspected checkpoints, but blamed their size.

The driver had a like flaw. It took the nodes for quiet when they used little CPU, as they do while all wait for one disk, so some
sales opened on 4 GB of writes. It now watches their folders too.

## Where 23 cores went

| | Cores | Then |
|---|---|---|
| sockets and core | 11.6, of which BLS 3.4 | [one beacon for eight rounds](beacon.md); resting lanes; shifts |
| state | 8.2 | [15% less](cache-misses.md) |
| verifier | 3.3 | shifts |

**Shifts.** Each batch was checked by the four nodes after its author, so all 13 ran small checks and all 13 broadcast attestations,
nearly twice a round. With cold caches and a full machine a signature costs 17 µs among 32, 13 among 128 and 8.5 among 512. Now the same
four check every batch of one second. At `--scale 0.45`:

| | Messages a round a node | Replicas' CPU over the driver's |
|---|---|---|
| the four after the author | 99, 92 | 8.7, 8.5 |
| shifts, gathering for 3 ms | 81 | 8.0 |
| shifts, gathering for 7.5 ms | 74, 78 | 8.1, 7.8 |

We took 6 ms. The cost is a longer check on the way to the block, and a second's extra work for a node on shift. With cores to spare
(two subnets at 15,000 calls/s each on seven EPYC VMs, three pairs) the median hold went from 235 to 240 ms and the CPU fell by 3%.
The p99s were 405, 354 and 304 before, and 305, 348 and 329 after.

**A backlog fed itself.** A replica forgot after a second that a call was on its way. Once a subnet was further behind than that, each
of a client's hedges was batched again, by up to four replicas. We found this by reading, after one overloaded run had waits of 58 s.
That second is now counted in executed blocks (rule A3).

## Coming back

When the 32 killed nodes of `--faults crash` start together, they take all the CPU that they can get. A node that a quorum has left
behind now does its state's work at a ninth of the usual priority. This is not enough. Page faults took 5 cores in those seconds, and
the nodes that serve the snapshots work at full priority. Its gain alone was lost in the noise (1,213 ms before; 1,977 and 720 after).

## Bots

8,000 bots make 0.4 calls a second each to a subnet, so for some seconds nothing tells them from people. After that they still got
through: a refused call is not counted, counts halved every 8 s, and so each bot came back as light, 16,000 calls a second in all.

| Tried, with a longer memory and finer classes | |
|---|---|
| Heavy clients get 0.3 calls for each light one, whatever the strain | the machine stays full: median 430 to 640 ms to the end |
| They get 0.1, and are cut at the first sign of strain | calm after 13 s |
| Cut as early, but with no bots, under `--faults crash` | 2,770 ms: on the busiest subnet many people are "heavy" by then |
| **Cut early, but only while heavy clients are a third of the demand** | calm after 8 s: each later second's p99 was 360 to 900 ms |

**The first window still misses**, at 4.6 s in that run and 2.6 in a later one. In its first second the subnets are offered 72,000 calls from clients that they have never
seen, and can run about 45,000. What would pass is to let a retried call go first, since the standard bots never retry. A real bot
would, so we did not build it.

## What did not pay

| | |
|---|---|
| Gathering for 20 ms in the driver | 3% of the core's thread; no change in waits |
| `SCHED_BATCH`; more or less priority for the state's thread | no better, in one run each |
| Rounds of 160 ms | no gain that the noise let us see |
| Pinning each node to two or four cores | perhaps a little, in three pairs of four; it would hurt under skew |
| Never returning memory, or touching 480 MB ahead | no less CPU |
| The driver's priority | no effect on the idle tenth of the machine, which stays idle with 200 threads ready to run |

**Fresh memory is dear here.** A page that has been free for some seconds is mapped at 0.5 GB/s, and one just freed at 6, so the host
probably takes free pages back. A sale's first 20 s, in which pins and batches build up, pay 1.5 cores for that. A newer mimalloc took
a node's peak from 400 to 363 MiB, and closed log segments now leave the page cache.
