# The drills' earlier runs

**A record** of earlier versions' drills, and not a decision.

These are the runs up to protocol version 10, and the first of version 11, with each drill as it then was. [The manual](../testing/drills/README.md) has today's.

Every run is listed, the misses too. Those before the last round were on one 32-core Xeon VM with one disk, shared with builds and with each other
(load average 40 to 220, unless it says otherwise), at raised priority. Runs marked * used the `dev` profile at `opt-level = 3`, with its assertions.
Runs marked † had an 8-core EPYC VM to themselves, and those marked ‡ had the Xeon to themselves. **`overload` has not passed in its present form.**
Each of the others has passed on a machine of its own. The first section has the runs since 9ec18d6, and the rest are older.
Unless it says so, none broke a promise or left an event unanswered. Waits are the p99 of the worst 10-second window.

## Since the fixes

Each run had a 32-core EPYC VM to itself, and a build without link-time optimisation. **No drill has been run on every later fix.**

| Drill | Commit | Result |
|---|---|---|
| `blackout`, `bad-disks`, `comebacks`, `fresh-keys`, `greedy-tenant`, `slow-execution`, `ceremony` | protocol version 6 | passed |
| `weak-makers`, `storms`, `hostile`, `watchers`, `many-modules`, `big-state` | version 7 | passed |
| `browsers` | version 7; ad420a4 | **missed**, with a map in 12.1 s ([bug 124](bugs/bug-124-long-reads-began-again.md)); passed, with 6.8 s |
| `storms` | ad420a4 | passed |
| `far-behind` | b746af0 | passed: serves after 5.4 s, 50,011 heights behind; 6.8 s, 5,002 behind; 7.1 s, wiped |
| `blackout`, `bad-disks`, `comebacks`, `fresh-keys`, `greedy-tenant` | cc76057 | passed |
| `slow-subnet` | cc76057 | **missed** four limits of speed after the repair: holds waited 890 ms (500) and buys 1,412 (1,000). Holds that did not need the slow subnet waited as long during the fault, and so do those of a calm sale on that machine, so it is the fixes' general cost |
| `overload` | version 10 | **missed**, in two runs on a busy machine. See [below](#overload) |

At c3befb5 there was time only to run three drills at once, on 8, 8 and 16 of the cores, at a load average of about 45. That spoils their deadlines, so **no drill but `blackout` has been judged alone on protocol version 9.**
None that ended broke a promise, left an event unanswered or had a node crash.

| Drill | Result, beside two others |
|---|---|
| `soak`, `many-modules`, and the gauntlet's `rush` | passed |
| `blackout` | **missed**: a node served after 5.45 s (5). It was then run alone, and passed with 1.77 s |
| `far-behind`, `bad-disks`, `fresh-keys`, `browsers`, `greedy-tenant` | **missed** only limits on waits: holds took 2.6, 2.6, 1.4, 1.1 and 2.8 s (1) |
| `hostile` | **missed** its limits on waits, by up to 24 times, and a suspension took 1.8 s (1.5) |
| `storms` | **missed** two waits, and 84% were answered in the worst second after a cold start (90) |
| `watchers`; `weak-makers` | **missed**: 94% of changes were seen within 1 s (99); blocks were 82% full (90) |
| `slow-subnet`, `comebacks` | cut short |
| `ceremony`, `big-state`, `slow-execution`, `overload` | not run |

## The last round

Run by [an outsider](promise-check.md#a-third-check) on the release build of d2b585f, once each, and each on an 8-core
EPYC VM of its own. All nine passed. The sections below have the earlier runs, and the two drills that need more cores.

| Drill | Measured (limit) | Hold, ms |
|---|---|---|
| `far-behind` | serves after 3.9 s, 50,003 heights behind; 1.3 s, 5,001 behind; 2.5 s, wiped (30). Far over wiped: 1.55 (2) | 404 (1,000) |
| `big-state` | peak memory 923 MB (1,000); revise 346 ms (500); restart 1.2 s (10) | 287 (500) |
| `soak` | mean and peak memory 1.7 and 1.4%; mean and peak disk 2.8 and 4.8% (10) | 276 |
| `comebacks` | start, resume or heal 1.1 s (10); wipe or rewind 1.8 s (30) | 590 (1,000) |
| `blackout` | all nine serve after 1.3 s, the restarted one after 0.9 s (5) | 2,657, across the outage |
| `bad-disks` | the four serve after 0.8 s (10); every trouble reported | 420 (1,000) |
| `ceremony` | catch-up 1.1 s after a restart (10), 1.7 s after the replacement (30); give 1,064 ms (4,000) | 443 (1,000) |
| `weak-makers` | blocks 94% full; pauses of 0.71 s in finalization and 0.78 s in rounds (2); 2 unfinalized (16); bytes 1.02 times (1.5) | 2,278, not judged; 802 without faults |
| `slow-execution` | paced and unpaced: gap 1 and 4 (16); useful work 96 and 91% (80); memory 7.9 and 7.6% (10) | 278 and 229 afterwards (500) |

The other two ran at 3417ed9, with the Xeon to themselves, and passed. In `slow-subnet` holds elsewhere waited 311 ms (1,000) and memory grew
7.2% (10). In `greedy-tenant` no attack took Gatehouse past 35% of the second row.

## far-behind

With 250 MB of state, one node misses 50,000 heights in which every second row changes, and another the last 5,000. The gap
is built with no delay and no pacing. They come back under load, one after the other, and then a third is wiped.

| Heights missed | 50,004 | 5,002 | wiped |
|---|---|---|---|
| serves current reads after (limit 30 s) | 6.0 s | 2.1 s | 5.8 s |

All three fetched a snapshot. The far node took 1.03 times as long as the wiped one (limit 2). Meanwhile holds waited 517 ms
and looks 120 ms (limits 1,000 and 500). One run, with checkpoints every 10 s; building the gap took 18 minutes.

## big-state

Four nodes, each with 4 GB in rows of 1 KiB and a memory budget of 512 MiB. For two minutes 2,000 calls/s *revise*
rows drawn evenly from all of it, and the whole standard mix runs beside them. The cell checks each row that it reads, and the
drill checks that no write was lost or repeated. The machine had memory to spare, so **cold rows came from the system's page
cache**: this bounds the process, and says nothing of the latency of a disk. It needs 22 GB of disk.

| Run | Peak memory (1,000 MB) | revise (500 ms) | hold (500 ms) | Restart (10 s) | |
|---|---|---|---|---|---|
| 1 | **1,467** | **1,983** | **907** | 1.5 | writes outran one node's checkpoints |
| 2 | 943 | **31,151** | **1,661** | 8.9 | with rule H6; the disk stalled for 15 s, for every network on it |
| 3* | 928 | **702** | 349 | 2.1 | ingress held hiccups against heavy clients |
| 4* | **1,029** | **22,790** | **43,020** | 3.2 | with that mended; halfway, the load average rose to 1,000 |
| 5† | 955 | 289 | 294 | within | passed |

Only run 5 had a machine to itself. In the first 50 s of run 4, revisions had a p99 of 319
to 336 ms in each 10 s. [The journal](catch-up.md) has the causes and the mends.

## cold-state

The line [State](../gatehouse/onsale/README.md#state) on one subnet of 13 at 7,500 calls/s, for 90 s, with a sixteenth of the line's state and cache: 1.6 GB of live rows and
128 MiB, at a width of 4. One node restarts halfway. It judges the first row, the restart (10 s) and a node's memory beside its cache (2 GiB). DIR must be on a disk
that gives 20,000 reads a second for each node. The drill reports what it gives, and `--nodes N` runs a smaller subnet.
**The full form [has not passed](version-10.md#what-failed).**

## world

The lines Europe and World on two subnets of 13 at 15,000 calls/s, for 60 s each. The scenarios `europe` and `world` are held to the first row, at the worst site.
In `europe-faulty` and `world-faulty` the first four sites are down from 10 s to 45 s, and the second row applies. `--scenario NAME` plays only one.
In the full form, `europe` has passed once. **`world` [missed its row in one window](bugs/bug-341-honest-rivals.md), and the two with faults have not run.**

## thin-links

The line [Links](../gatehouse/onsale/README.md#links) on one subnet of 13 at 7,500 calls/s. Four nodes are wiped after 5 s. In the scenario `300` every link has 300 Mbit/s, and in `100` it has 100.
It judges the second row, and that each wiped node serves before the sale ends and has used 70% of its link until then. It needs root.
The full form has [passed once](promise-check.md#the-last-runs-of-version-10) on a quiet machine. **On busy ones, sales like it [miss these limits](bulk-budget.md#figures).**

## soak

The scenario `age` is the line Age: a standard sale of 30 minutes on one subnet at 7,500 calls/s. In minutes 10 and 30, four nodes restart in turn. Their mean time to serve,
and the other nodes' memory and bytes written for a call, may each differ by 10%.

The scenario `regulars` lasts twenty minutes, in which 10,000 users each call their wallet, the hot section and one other, so that no new nonces are stored
after the first minutes. Each node is sampled every second. The table has the node that changed most between the second
quarter and the last (limit 10%).

| Checkpoints every | Mean memory | Peak memory | Mean disk | Peak disk |
|---|---|---|---|---|
| 10 s | 208 to 210 MB, 0.9% | 214 to 212 MB, 0.7% | 193 to 192 MB, 0.8% | 206 to 200 MB, 2.8% |
| 30 s | 285 to 294 MB, 3.4% | 291 to 304 MB, 4.6% | 178 to 180 MB, 1.5% | 184 to 177 MB, 3.6% |

Waits are not judged here. Holds had a p99 of 597 ms over the first run, and 1,576 ms in its worst window.

## comebacks

Three nodes are killed, paused and cut off for 5 s, and again for 38 s, which outlasts the blocks that peers keep. Then, while
three peers corrupt the snapshots that they serve, one node is wiped, one rewound, and one loses power 2 s into its download.
The slowest of each kind, in seconds:

| Run | start (10) | resume (10) | heal (10) | wipe (30) | rewind (30) | cut download (10) | hold (1,000 ms) |
|---|---|---|---|---|---|---|---|
| 1 | 2.3 | 1.8 | 1.9 | 2.7 | 3.1 | 2.3 | **1,291** |
| 2* | 1.8 | 1.7 | 1.9 | 2.3 | 1.4 | 1.3 | 654 |

The miss in run 1 came in six seconds in which two other networks on the machine slowed as well, one of them without faults.
In run 2 the download had ended before the power went. That a cut download keeps what it has is shown by the tests of
`tess-state`, not by this drill.

## changes

Two sales on two subnets, in which every order goes through `tess govern`.

- `members`: one subnet renews its shares. The other replaces four dead members and then the other nine, up to four at a time, each time through `tess reshare`. The waits must meet the target for runs with faults, and every node must erase its old shares.
- `release`: both subnets move to the next protocol version while one node is down. No call may wait over 2.5 s. That node must then join from the old release. The test build stands in for the new one.

These ran on 16 cores of a busy machine.

| Run | hold | buy | Other figures |
|---|---|---|---|
| `members`: worst p99 | 530 (1,000) | 851 (2,000) | all 13 serve at most 4.2 s after each handover |
| `release` 1: longest wait | **2,909** (2,500) | 2,060 (2,500) | the node that was down serves after 3.3 s |
| `release` 2 | 1,427 | 2,410 | 3.9 s |
| `release` 3 | 1,321 | 1,256 | 3.7 s |

## blackout

All 13 nodes lose power and their unsynced writes, and a second later nine start. The users who called in the last second
send their latest calls again. Then one of the nine loses power and starts.

| Run | All nine serve after (5 s) | The restarted one after (5 s) |
|---|---|---|
| 1 | 1.7 s | 0.9 s |
| 2* | 1.4 s | 1.0 s |

## bad-disks

Four nodes start under load: with a torn log and a wrong state, a damaged log, damaged checkpoint segments, and damaged
manifests. Each must name its trouble in its log and serve again. Then four others are killed, so that nothing is certified
without the four. Full disks and failed syncs are in the tests of `tess` and `tess-rogue`.

| Run | Slowest of the four serves after (10 s) | Troubles not reported | hold (1,000 ms) |
|---|---|---|---|
| 1 | 2.0 s | **1** | **1,135** |
| 2* | 0.9 s | 0 | 725 |

In run 1 the node did report its damaged segment, in other words than the drill looked for; it now looks for the file's name.
[An independent check](changed-tests.md) found that stricter.
The slow seconds were the same six as in `comebacks`.

## ceremony

26 processes found two subnets of 13 with `tess keygen` and `tess ceremony` alone. During 90 s of the standard sale, at
6,000 calls and 12,000 reads a second and a 30 ms round trip, each node in turn gets SIGTERM and is started a second later.
Then one is stopped, and replaced on an empty disk at a peer address that no other node knows. Meanwhile another is backed
up. One run, on a 32-core Xeon VM at a load average of 160 to 220, with raised priority:

| | Measured | Limit |
|---|---|---|
| worst-window p99: look, tickets | 117, 116 ms | 500 |
| hold, release, topup | 644, 629, 635 ms | 1,000 |
| buy; give | 1,184; 1,627 ms | 2,000; 4,000 |
| broken promises, unanswered events, unplanned exits | 0 | 0 |
| fresh reads | 100% | 99% |
| clean stops | 27 | 27 |
| slowest catch-up after a restart; after the replacement | 3.2 s; 2.8 s | 10; 30 |
| backup of 133 MB under load; its check afterwards | 2.2 s; 2.1 s | |

## Overload

The next four drills need 4 to 15 cores to themselves, and the unmarked runs did not have them: the load average was 110 to 230, and once 1,000. Memory is *flat* if no node holds
10% more in the last quarter of the trouble than in the second.

### weak-makers

A neighbour's calls of 16 KiB fill 2 MiB blocks, over links of 200 Mbit/s a node. Four makers are crashed, then 150 ms late, then
equivocating, for 15 s each. The same 80 s sale is also run without faults. **The bound is 16** unfinalized blocks with calls (rule
M3); the drill holds empty ones to it too. Limits are judged for each fault and for the whole; the table has the worst.

| Run | Blocks full | Pause in finalization (2 s) | in rounds (2 s) | Unfinalized (16) | Bytes sent (1.5 times) | |
|---|---|---|---|---|---|---|
| 1 | 96% | 1.09 | 1.34 | 2 | 1.03 | passed |
| 2 | 93% | 0.78 | 0.47 | 2 | **2.14** | votes overtook batches; [undone](weak-makers.md) |
| 3 | **88%** | 0.62 | 0.61 | 2 | 0.99 | met the limits on faults, but the blocks were under the 90% that counts as full |
| 4† | 95% | 0.42 | 0.42 | within | 1.03 | passed |
| 5, usual blocks | 48%, not judged | 0.31 | 0.36 | 3 | 1.00 | passed |
| 5, full blocks | 91% | 0.51 | 0.46 | 2 | 1.01 | passed |

Runs 1 to 4 had rounds of 120 ms. With today's, admission keeps blocks from being full, so the drill is now played twice: as above, and at a pace of 150 ms with the sound nodes
filling blocks past admission and the weak ones 250 ms late. [Bug 69](bugs/bug-69-blocks-not-full.md) has the reasons, and three runs that failed before that.

The drill does not judge waits or catch-up. On links this full, in runs 1 and 2 holds waited up to 5.1 and 7.6 s,
and a repaired node took up to 12.9 and 16.4 s to serve again. In run 3 these were 1.3 s and 7.5 s.

### slow-execution

Calls of 2 million gas first keep every block full for 15 s, which measures the capacity. Then they come at three times that for 80 s.
There is a sale at the usual pace, and one with unpaced rounds. **The bound is 16** heights from finalized to certified, at every node.

| Run | Capacity, calls/s | Gap (16); of the quorum | Useful work (80%) | Memory (10%) | Hold, 20 s later (500 ms) |
|---|---|---|---|---|---|
| 1, paced | 597 | 16 | **48%** | 8.5% | 341 |
| 1, unpaced | 214 | **37** | **60%** | 6.2% | 283 |
| 2, paced | 456 | 14 | **78%** | 6.9% | **540** |
| 2, unpaced | 315 | **40** | **47%** | 7.4% | 395 |
| 3, paced | 487 | 10; 6 | **55%** | 6.8% | 353 |
| 3, unpaced | 813 | **33**; 8 | **17%** | 8.5% | 471 |
| 4†, paced | | 1; 1 | 97% | 7.4% | 288 |
| 4†, unpaced | 786 | 3; 2 | 89% | 6.5% | 248 |

Run 4 passed. In all of them, every excess call was told to send it again later, and the calls run equalled the replies. See
[the journal](slow-execution.md).

### slow-subnet

Of four subnets, one runs at 10% of its CPU for 15 s, and is then cut off for 80 s. Gatehouse's quota is lowered to 2,000 calls in flight
towards each subnet. The checker's replay shows that each accepted message ran once.

| Run | Streams that said `busy` (3) | Longest, slices | Memory (10%) | Hold elsewhere (1 s) | Unanswered | Promises broken |
|---|---|---|---|---|---|---|
| 1 | 3 | 111 | **11.3%** | **endless** | **326,095** | **P18** |
| 2 | 3 | 140 | 9.9% | **50.5 s** | 0 | **P18** |
| 3† | 3 | | 6.9% | **2.7 s** | 0 | |
| 4‡ | 3 | 162 | 5.2% | 393 ms | 0 | 0 |

Run 4 passed. Eight cores are too few for 52 nodes, and in runs 1 and 2 they were falling behind before the first fault. In those two, streams between
healthy subnets filled too, and said `busy` without a fault to excuse it. No other promise was broken. See [the journal](slow-subnet.md).

### greedy-tenant

The scenario `neighbour` is the line Neighbour. Two subnets take their share of the launch for 60 s. In each, a tenant with the default quotas rewrites 10 MB/s, and asks for more gas than a subnet has.
Gatehouse must meet the second row, and the neighbour must get half of its rewrites and half of its assured gas.
Its one full run, on 16 cores of a machine at a load average of about 100, **missed** four waits: holds took 1,355 ms (1,000) and buys 2,203 (2,000). The neighbour rewrote 9.4 MB/s (5), and burnt 216 million gas a second (150).

In the scenario `attacks`, on two subnets, a neighbour with the default quotas and 128 MiB of storage makes each attack for 12 s, and then all at once for 24 s. The
table has Gatehouse's worst op, as a percentage of the second row. What is judged is each op's worst window.

| Attack | Run 1 | Run 2: rules A5, A6, G6 | Run 3: and G7 |
|---|---|---|---|
| 15,000 valid calls/s | **563** | 50 | 57 |
| 2,500 calls/s of 16 KiB | **873** | 48 | 54 |
| 15,000 bad signatures/s | **353** | 47 | 58 |
| 15,000 nonce gaps/s | **593** | 50 | 59 |
| 15,000 fresh keys/s | **979** | 50 | 52 |
| 5,000 reads/s of 128 KiB | **1,191** | 52 | 54 |
| 17,200 idle connections, on four nodes | **689** | 49 | 54 |
| one new module after another | **205** | 73 | 73 |
| cells that spin | **238** | 63 | 76 |
| a cell flooded across subnets, with 4 KiB calls | **659** | **910** | 51 |
| the same with small calls | | | 51 |
| storage filled to its quota | **515** | **1,424** | 73 |
| cells that call each other for ever | **135** | **1,032** | 61 |
| all at once | **510** | **483** | **158** |

Run 5‡ passed: no attack, nor all at once, took Gatehouse past 36% of the second row, and holds waited 371 ms at worst. Run 4† missed
narrowly, with holds at 1,059 ms. In run 3, under all attacks at once, holds waited 1,718 ms (1,000), buys 2,661 (2,000) and looks 541 (500). In runs 1 and 2 the
backlog of one attack ran on into the next. See [the journal](fairness.md).

### overload

The drill finds R, the highest rate at which one subnet meets the first row, by bisection to within a tenth. `--rate R` skips
that. People then offer 3R for 30 s, with three times the reads, and R/4 for 103 s. The drill judges the line Overload of the second target.

- In every 5 s until the backlog is under a second's work, the subnet must answer 0.9R.
- An accepted call must end within 4 s. The figure adds the longest time from `Accepted` to the last verdict, in the subnet's certified outcomes, to the longest from a verdict to its client.
- Calls made 13 s after the backlog could have cleared at R must meet the first row, and memory must stay within 1,536 MiB.

[The journal](one-queue.md) has its runs.

## hostile

Strangers and tenants attack one subnet in turn, all from one address, which the operator shares. The buyers are behind ten gateways, which the
nodes name. Gatehouse must meet the second row in each turn and in every window. No node may use more than 1,536 MiB, and no gateway more
than 1,280. The operator suspends each tenant while its attack goes on, which must take at most 1.5 s with the read of its nonce. From
`squeeze` on, each gateway also has 1,000 honest subscriptions, none of which may end. `--attack NAME` plays one attack alone.

The table has Gatehouse's worst op as a percentage of the second row, in the first whole run, on a 32-core EPYC that was doing nothing else.

| Attack | | |
|---|---|---|
| `pongs` | 2 GiB of pings to each of five nodes, and no pong is read | 45 |
| `fragments` | 600 unfinished messages of 4 MiB to each of five nodes | 39 |
| `squat` | every place on one node is held, and 200 more connect each second | 38; 50 of 50 newcomers served |
| `abandoned-reads` | 600 connections a second to each node ask for 120 large reads, and leave | 37 |
| `reads-ahead` | 600 connections to each node read at a height that never comes | 23 |
| `forged-owner` | 20 forgeries of 65 KiB a second to each node, in the owner's name | 23 |
| `forged-newcomers` | 200 of 16 KiB, in the names of new keys | 23 |
| `shared-socket` | 6,000 forgeries a second on the buyers' own sockets | 23 |
| `deep-read` | a read of very deep keys through a shared client | 23 |
| `ring` | an endless chain through 129 modules | 24 |
| `bomb` | modules that are slow to compile | 24 |
| `churn` | 188 MiB are deleted, and restored by a refusal | 26 |
| `deep` | searches down the deepest path | 84 |
| `logs` | 5,000 calls a second that only log | 24 |
| `overload` | 30,000 costly calls a second, and forgeries in the operator's name | 23 |
| `squeeze` | 100 idle sockets at each node, with 100 subscriptions of 6 KB each | 24 |
| `fresh` | 1,200 calls of 16 KiB a second to Gatehouse, from new keys | 29 |
| `turns` | 1,500 connections to each of five nodes mix forgeries with good calls | 26 |
| `replies` | a tenant with a quota of 16 MiB is called 500 times a second for replies of 16 KB | 26; **outcomes took 138% of the quota** (110) |
| `suspended` | a suspended tenant's owner sends its manager 30 MB a second | 25 |
| `feeds` | 70 idle sockets at each gateway, with 64 subscriptions each | 29 |
| `hoard` | 48 such sockets subscribe to a module of 760 KB | 33 |
| `big-feeds` | 128 subscribe to 128 KiB that change at every height | 26 |
| `abandoned-fetches` | 40 connections a second to each gateway ask for 256 large reads, and leave | 36 |
| `forged-dials` | 200 connections a second to each gateway send 256 forgeries | 26 |
| `false-passes` | 20,000 good calls a second to each gateway, with false passes | 27 |
| `lying-replica` | two replicas are replaced by servers that send 100 MB a second of responses that nobody asked for | 23 |

That run missed one limit. **The next two, at `f52a8b3` and `9804f16`, passed.** In them `deep` took 95 and 75% of the second row, which leaves little
to spare, `hoard` 71 and 41%, and no other attack over 45%. No node used more than 1,113 MiB, and no gateway more than 201.

In the first run the nodes used 3.8 cores and at most 1,093 MiB, and the gateways
1.2 cores and 198 MiB. The slowest suspension took 211 ms. With the quota fixed, `replies` stopped at 99.6%. `deep` missed in that shorter run, at 118%,
and took 44% once the cause of its pause was removed. An earlier run of nine attacks had missed with `hoard`, at 156%.
[journal/accounts.md](accounts.md) has all three.

## many-modules

A neighbour with the default quotas deploys a thousand different modules of 100 KB, and they are called in turn at 1,000 calls a
second for 60 s. Gatehouse must meet the first row, and 99% of those calls must be answered. It passed on the shared
Xeon at a load average of 89: holds waited 356 ms (500), every call of the neighbour was answered, and memory peaked at 703 MiB.
At `9804f16` it passed again, alone on a 32-core EPYC: holds waited 188 ms, the nodes used 2.8 cores, and memory peaked at 878 MiB.

## fresh-keys

Gatehouse requires passes, and has no allowance for guests. New keys, forgeries that carry a true pass, and false or stolen passes
each come at 6,000 calls a second. The holders must meet the second row, and the cell that is attacked may gain no stranger's nonce.
It passed on the shared Xeon at a load average of 92: holds waited 477 ms (1,000), and none of the million calls ran.
With [accounts](../docs/design/serving.md#accounts) it passed again, alone on a 32-core EPYC: holds waited 190 and 199 ms in two runs, and the nodes used 2.9 and 3.3 cores.

## browsers

200 clients of `sdk/typescript` each have an event every 2 s, with the standard mix. Ten run in a Chromium each, and the rest in ten
Node.js processes. After ten events a client is replaced by a new buyer, so first events, with their handshakes, go on all run long.
They use six gateways over TLS, each a 30 ms round trip away through a proxy. Beside them runs the standard sale on two subnets with
`--faults lie`. While its nodes lie, one of the six gateways, and one of the two upstream of those, replays old proofs, swallows calls and
crashes, in turn. The clients time their own events, signing and verifying included, and must meet the second row and freshness.
The run also fails if no client met a dead, a silent and a replaying gateway. An answer that is marked as stale counts as none.

Every tenth client has a link of 1 Mbit/s, which all its connections share, and reads a map of 430 KiB once. Those clients are not held to the
second row, but must get every answer, and the map within 10 s. Only runs 5 to 8 had them, and the present client policy.

The clients buy from a second shop on the same nodes, so the checker judges the sale beside them and not their own calls.
`DIR/clients.json` has each of their events, and each trouble that they worked around.

| Run | look (500 ms) | hold (1,000) | release (1,000) | buy (2,000) | Fresh (99%) | Unanswered | |
|---|---|---|---|---|---|---|---|
| 1*, load average 53 to 107 | **8,481** | **10,824** | **9,107** | **11,748** | 100 | 0 | the pooled sale's own holds waited 11 s |
| 2‡ | 321 | 959 | **1,036** | **2,179** | 100 | 0 | |
| 3‡ | 327 | 776 | 755 | 1,015 | 100 | 0 | met every limit, with the same gateways and policy as run 2 |
| 4, load average up to 144 | **endless** | **endless** | **endless** | **endless** | 100 | **230** | the pooled sale's own holds waited 30 s |
| 5, a quiet 32-core EPYC | 317 | 736 | 497 | 999 | 100 | 0 | met every limit; the slowest of 20 maps took 6.0 s; replicas used 5.3 cores |
| 6 to 8, the same, at `9804f16` | 311, 321, 321 | 744, 777, 723 | 827, 664, 597 | 1,083, 994, 1,879 | 100 | 0 | all met every limit; the slowest maps took 9.5, 6.7 and 9.4 s; replicas used 5.6 cores |

In runs 2 and 3 the median look took 74 and 77 ms and the median hold 206 and 212 ms, and no page's thread was ever busy for 50 ms.
[The journal](client-policy.md) says where the slow events came from.

## storms

    cargo xtask drill storms --out DIR [--scenario NAME]... [--cores SHARE]

A short shortage makes clients dial more, and the dials can keep gateways short for good. In each scenario 17,000 separate buyers make 1,800
events a second for 30 s, at four gateways in front of four nodes. The replicas refuse buyers, as at launch size they must. A first run measures U, what a
gateway without a limit uses in the fourth to the sixth second. Each is then limited to 2.25 U, but to 2.5 U in `stall` and 1.3 U in `cold`.
`--cores` sets the limit instead, and `cold` gets half of it. `far` and `faulty` have half the load, more gateways and no limit. A run is void if
gateways waited for a core for over 20% of the time. Scenarios run side by side, one for every eight cores, so the drill takes 135 s on 32.

| Scenario | Limits | Measured |
|---|---|---|
| `calm` | first row; 1.1 dials for each buyer | look 225, hold 359; 1.02 |
| `far`: buyers 300 ms away | 1.1 dials; 1.05 copies of a request | 1.01; 1.00 |
| `faulty`: 2 of 12 gateways freeze, swallow, then replay | second row, and freshness | look 427, hold 781; 99.95% fresh |
| `pause`: all gateways stop for 2 s | second row within 5 s; 2 dials; 1.1 handshakes; no dial to a replica | 1 s; 1.45; 1.02; 0 |
| `redialling`: the same, with buyers that break the policy | second row within 8 s | 2 s |
| `cold`: a lower limit, from the start | 90% answered in every second after the third; 2.5 dials | 96%; 1.06 |
| `stall`: all nodes stop for 10 s | second row within 5 s; 3 dials; 0.01 to replicas | 1 s; 2.06; 0 |
| `control`: `redialling` without the gateways' queue | must collapse | it does; 11.6 dials |

That is the one run with these limits, at `f52a8b3` on a quiet 32-core EPYC, where they came to 0.24, 0.27 and 0.14 core. It passed.
Two earlier runs had limits of 0.15 core, and 0.075 for `cold`. Both failed `cold` and `stall`, and one failed `redialling`.
[The journal](storms.md) has them, and says why the limits changed.

## watchers

50,000 subscribers of one seat map each have a TLS connection to one of eight gateways, which share two upstream ones. They ask for
an update at most every 400 ms, as the storefront does, and hash each one to its certified root. Half of the map's 500 seats are held, and
it changes 50 times a second, beside the standard sale on one subnet. For each subscriber and change, the *lag* is the time from the buyer's
verified reply until the subscriber has verified that state or a newer one, plus 15 ms for the last leg. The same minute is first played with
one subscriber, to compare the replicas' CPU.

| Subscribers‡ | Lag within 1 s (99%) | Median, p99 lag | Replicas' CPU (10% more) | Gateways' CPU | Their memory |
|---|---|---|---|---|---|
| 1 | 100% | 262, 503 ms | 224 s | 1.3 s | 202 MB |
| 50,000 | 100% | 323, 575 ms | 232 s, 3.4% more | 160 s | 977 MB |

That run passed. The subscribers verified 7.8 million updates of 3.8 KB, and none of them failed. At `9804f16` it passed again on a quiet
32-core EPYC: the lag's p99 was 505 ms, the replicas used 155 s of CPU, or 0.4% more, and the gateways 171 s.

## Versions 11 and 12

| Drill | The machine | Result (limit) |
|---|---|---|
| `blackout`, `bad-disks`, `comebacks` | busy, at a load average of 120 to 170 | passed, at 11ffd0dc |
| `ceremony`, `fresh-keys` | the same | each **missed** three limits on waits: holds took 1,261 and 1,256 ms (1,000) |
| `changes` | at 70edced6; busy, at a load average of about 80 | `members`: a handover added 202 to 397 ms (500), and the longest wait was 1,294 ms (2,500). `lost-machines`: all serve after 2.6 s (30). `release`: the longest wait was 2,150 ms (2,500), and 1,770 on a quiet machine |
| `world` | busy, at a load average of 20 to 60 | `world` passed: at the worst site, holds took 1,060 ms (1,250) and buys 2,288 (2,500). `world-faulty` passed: 1,983 (2,500) and 3,957 (5,000), and restarted nodes served within 6.0 s (10). It [missed twice](distance.md#with-four-sites-down) before the last fix. `europe` passed on an earlier build, and `europe-faulty` [**missed**](a-holds-tail.md#the-result) in its one run, at a load average of 107: holds took 2,023 ms (1,000), and returns 17 s (10) |
| `overload` | separate, without AVX-512 IFMA; its host withheld half a core | **Missed** two limits, with an R of 30,000: the worst window had 62% (90), and an accepted call took up to 5.6 s (4). [The journal](reads-give-way.md#what-is-left) says what is left |
| `thin-links`, `cold-state --nodes 4` | at a6c6da4c; busy, at a load average of 200 to 400 | Both **missed**. At 300 Mbit/s holds took 3,384 and 1,718 ms (1,000), and wiped nodes used 35 to 42% of their links (70). The cold sale left 199,229 events unanswered, on a disk with half the reads that it needs ([journal](fuller-downloads.md#the-drills)) |
| `soak`, scenario `age`, at 256 MiB | at a6c6da4c; ahead of other work at a load average of 30 to 180, with disks in memory | All 13.5 million calls were answered, and no promise was broken. **Missed** all three limits (10%): memory 711 and 861 MB, restarts 5.0 and 6.7 s, and 1,126 and 1,404 bytes a call. Two of 24 restarts took over 10 s ([journal](age.md)) |
| `festival` | busy, at a load average of 70 to 130 | `kills` passed on version 12: 1,815 tickets were sold and refunded, while 184 nodes and 18 bridges were killed. An admission took 257 ms at the median, and an order with its charge 1.7 s, or 9.3 s at p99. `small` and `large` passed at a low priority, with 540 and 5,427 tickets. Their orders took 4.3 and 3.6 s, or 23 and 10 s at p99 |
| `lots` | busy, at a load average of about 80 | `browsers` passed: 10,269 lots in 166 s, while 440 nodes were killed |
| `storms` | busy, but ahead of the other work | passed: recovery took 2 s after the pause and 4 s after the stall (5), and the cold start answered 92% in its worst second (90) |
| `browsers` | busy, at a load average of up to 337 | **missed** three limits on waits: holds took 1,725 ms (1,000). All calls were slow for four seconds in which no node's fault changed, the pooled driver's too. Reads met every limit |
| `greedy-tenant` | busy, but ahead of the other work | `neighbour` passed at 2aa230a9: holds took 682 ms (1,000) and buys 1,483 (2,000). The neighbour rewrote 9.95 MB/s (5), and burnt 227 million gas a second (150). On machines short of CPU it **missed**, with holds of 1,118 to 1,628 ms |
| `slow-subnet` | busy, but ahead of the other work | **Missed** one limit at 2aa230a9: a node's memory grew by 12.5% (10). Holds that do not need that subnet took 919 ms (1,000), and [7,770 in an earlier run](slow-subnet.md#version-11) |
| `hostile` | at a load average of 20 to 100, ahead of the other work | **missed** one limit: that on `replies`, which has [since been replaced](changed-tests.md#large-replies-in-the-hostile-drill). Holds took 501 ms (1,000), and the record passed. Two runs of `replies` and `suspended` alone, at a load average of about 100, **missed** the waits: holds took 1,256 and 6,672 ms, and the second failed 800 subscribers. On a far busier machine, a run of its last 15 attacks left 376,383 events unanswered, and its record had [33 violations](bugs/bug-500-unheard-outcomes.md) |

## Versions 13 to 17

These are of protocol version 13 (683cf296), with the quick profile. **The machine was not quiet:** up to five drills shared 18 cores, at load averages of 20 to 230.
A second run had priority over the others. [The journal](drills-of-version-13.md) lists the missed limits, and [has earlier versions](earlier-drills.md).

| Drill | Result (limit) |
|---|---|
| `blackout`, `bad-disks`, `fresh-keys`, `greedy-tenant` | passed |
| `comebacks`, `ceremony`, `browsers`, `many-modules` | **missed** their waits, and passed in a second run |
| `changes` | `members` and `lost-machines` passed, and a handover added up to 445 ms (500). `release` **failed** both runs. In the first, a gift waited 4,570 ms (2,500) |
| `world` | All four scenarios **missed**. In second runs Europe's two passed, and World's holds took 22 s, or 11 s with faults |
| `thin-links` | **missed**: holds took 2,133 ms (1,000), and wiped nodes used 58 to 61% of their links (70). It [holds on separate machines](earlier-benchmarks.md#state-links-and-distances-then) at 300 Mbit/s |
| `slow-subnet` | **missed**: 136,695 events went unanswered |
| `soak` | **missed** in both scenarios, and the checker reported violations in `age` |
| `far-behind` | **missed** |
| [the gauntlet](../testing/drills/gauntlet.md) | 27 of 28 trials passed. `siege` **failed**, with a stall of 8 s (5) |
| the others | not run on this version |

These ran once more at 7789a83c, with 22 cores to themselves, or ten for `soak`. A pass here does not explain a failure above.

| Drill | Result (limit) |
|---|---|
| `siege`, `weak-makers`, `slow-execution`, `comebacks`, `hostile` | passed |
| `slow-subnet` | **missed**: holds that do not need that subnet took 2,886 ms (1,000), and buys 4,023 (2,000). Nothing went unanswered |
| `soak`'s `age-full-cache` | **missed**: memory grew by 16%, a restart by 37% and the bytes for a call by 27% (10 each). No promise was broken |

Since then, `slow-subnet` alone on 32 cores (40aa92cf) met its waits, and **missed** flat memory with 13.6% (10). `age-full-cache`, with priority on a busy machine (359197b3), **missed** with 10.9% more memory and 26% more bytes (10 each).

These ran once on version 17 (614d414b), on 32 cores that were otherwise nearly idle.

| Drill | Result (limit) |
|---|---|
| `storms` | passed |
| `slow-execution` | **missed** flat memory in one of its two sales, with 10.03% (10). Useful work was 98% (80) |
| `slow-subnet --scenario one-of-four` | **missed** flat memory, with 12.7% (10). Holds that do not need that subnet took 328 ms (1,000), and buys 684 (2,000) |

These ran once on version 17, the first two on a shared machine.

| Drill | Result (limit) |
|---|---|
| `greedy-tenant --scenario neighbour` (e28511b2) | passed, with holds of 353 ms (1,000) |
| `world --scenario world-faulty` (e28511b2) | **missed** as the sites failed, with holds of 2,925 ms (2,500) and buys of 6,084 (5,000) |
| `overload` (d5387459), alone on 32 cores | **missed**: the state's cache took 525 MiB (512). R was 23,133, the worst window answered 104% of it (90), and an accepted call took 3.3 s (4) |

## The failed runs that were listed at da25e73c

| Run | What happened |
|---|---|
| `slow-subnet` | `one-of-four` has passed once, with [memory growing by 8%](slow-subnet.md#the-rest-was-the-allocators-huge-pages) (10). `three-of-32` missed that with 14%, and has not run since the fix. |
| `slow-execution` | A node's memory grew by 10.03%, against 10%, before the same fix. On a busy machine it also did only 36% and 43% of the useful work, against 80%. |
| `crowd` | Orders are charged at about 2,400 a second, against an aim of 3,000. The draw's p99 has missed by 1% on a host that withheld CPU. [A key's calls to one cell stall](waiting-room.md#what-stands-in-the-way-of-more) for up to half a second after a block has refused one. |
| `rush` | With workers, on a quiet machine, the worst 5 s had 84% of the best rate (90). Its last buyers broke P7, and its ramp left 6 events unanswered ([bug 3544](bugs/bug-3544-requests-wait-behind-a-crowd-that-leaves.md)). With two tiers it had 81%, and connected buyers waited 241% of their limit. |
| `gateway-costs`, `storms` | A read takes 1.27 yardsticks (1.2), and a call 3.5 (2). One wait of `storms` has missed by about 1%, and `faulty` often comes within 2% of its limit. |
| The line Buyers | [An eighth of the launch on separate machines](gateway-workers.md) had looks of 251 and 298 ms (250) and holds of 649 and 1,075 (500), in two runs whose nodes were short of CPU. With faults, holds took 1,015 (1,000). Gateways take 5.4 yardsticks an event (4). |
| [76 subnets](../docs/reference/benchmarks.md#growth) | They missed the first row at 300,000 calls a second. Offered a million, they answered about 59%, and the drivers then waited in vain for one another, for a cause that is not known. Chaos was not run. |
| [One subnet at 150,000 calls a second](earlier-benchmarks.md#one-subnet-then) | It answered 116,000 and 135,000 in two sales, with holds of 8.1 and 6.7 s, on hosts that lost up to half of their CPU. In the second, one driver of six waited up to 25 s for reads, for a cause that is not known. [The journal](one-show.md#the-window-against-no-window) has the caps. |
| Forty subnets of 13 on one machine | With its processors full, holds took 2.9 to 3.1 s, where version 16 had 1.8 to 2.0. Past 25 streams, [carriers](carriers.md) make a lightly loaded round a fifth dearer. |
| `soak` | From minute 10 to 30, memory grew by 10.9%, and the bytes written for a call by 26%, against 10% each. A run of version 13 on a busy machine also broke a promise, which was not recorded. |
| [12.5 GB, aged, on one node](memory-by-size.md#the-same-for-45-minutes) | A call reads 2.4 records (1.5), and writes 5.5 KB (5). Memory is 12% higher after a restart, and was 14% higher in minute 30 than in minute 10 (10). On a shared machine, holds passed 500 ms in 37% of one run's seconds, and a restart in a backlog stalled the node for 9 s (P7). |
| A sale on an aged store | [With a disk for each node](cold-returns.md), 13 nodes with 3.1 GB meet the first row's holds, but a call takes 2.3 reads, against 1.5. A bare quorum goes at the pace of its slowest machine: with one that lost 36 to 46% of its CPU, holds took 12 s with `chaos`, and 19 s during a wipe. That wiped node served after 85 s (78). Four nodes on one disk waited for it when they were last tried. `cold-state`, `thin-links`' `cold` and `far-behind` have not passed on version 17. |
| `overload` | Alone on 32 cores, the state's cache took 525 MiB (512), and its other limits held. It has not run since [the fix](memory-by-size.md#room-for-a-block). On four cores, an accepted call of the opening took 5.0 s (4). |
| `siege` | On a busy machine it broke two promises, and stalled for 8 s with a quorum. It passed alone. |
| `changes` | On a busy machine, a switch of release held calls for up to 4.6 s, against a limit of 2.5 s. |
| `hostile` | It once showed 33 violations, whose record is gone. It has since passed, on version 17 too. |
| A sale with `--buyers` | Short of CPU, it answered 3,500 of 15,000 calls a second, and its record was not judged. In another, at a load average of 300, a subnet of one node answered nothing for 7 s. That record is gone. |
| [All conditions together](together.md) | A bare quorum certified nothing for 14 s. With four nodes wiped, 413,793 events went unanswered. |
| [The outside check](promise-check.md) | On busy machines, calls waited up to 50 s beside a quorum, and a node was still behind after 60 s. |
