# Carriers

**Current.**

**The problem.** Past 26 subnets, makers [took turns at the streams](many-subnets.md), which cost a buy over 125 ms. Without turns, a block among 76 subnets would carry about 145 KB of slices from its maker to 12 peers,
and every node would check 675 signatures before it voted.

**The design** is rule `streams.carriers`. Each node carries about six streams, in batches that are named, shared and checked like those of calls. The maker's own batch stays for few streams, where it is a trip quicker, and behind the carriers, who may lie.

## What a slice costs

These are counts from the simulator, one seed each: subnets of 13, a 30 ms round trip and 480 Mbit/s. Each subnet sends 1,500 messages a second, spread evenly, and as many answers. A *crossing call* goes to another subnet and back, as a buy does.
The limit of streams was lowered to 11, so that 33 subnets take turns over three blocks, as 76 did. A simulation of 76 × 13 was stopped at 22 GB of memory.

| | Round, ms | Slices in a block | Signatures checked by a node in a round | Bytes that a maker seals | Messages between subnets, for a block | Crossing call: mean; p99 | Local call: mean; p99 |
|---|---|---|---|---|---|---|---|
| 8 subnets, with previews | 54.5 | 7.0 | 99 | 27,200 | 186 | 393; 460 | 163; 200 |
| 33, in turns | 56.9 | 10.7 | 136 | 35,200 | 22 | 609; 750 | 167; 200 |
| 33, all by the maker | 61.8 | 31.9 | 326 | 60,400 | 122 | 473; 550 | 189; 240 |
| **33, by carriers** | **50.5** | **32.1** | **152** | **400**, and 5,200 as each node's share | **66** | **448; 520** | **159; 220** |

Less the 36 signatures of a round without streams, a slice costs each node 9.1 checks by the maker and 3.6 by carriers. That is 40%, and the floor for f + 1 checkers is 9 × 5 / 13 = 3.5. None of them is before the vote.
A crossing call waits 55 ms longer than among 8 subnets, against an aim of 50. Two trips for each crossing would explain 60: the carrier's batch to the maker, and the trip that previews save.

A carried slice takes about 1,600 bytes beside its messages, where a maker's takes 1,270: 576 of signatures, 288 of keys, 100 of header, and 600 of witness. So all nodes together send more bytes for a slice, and the busiest sends a twelfth as many.

## On real processes

A quiet 32-core EPYC played `onsale --even --cell-kib 1 --pace-ms 400 --rtt 240 --seconds 14`, which is eight times the usual times. Old and new ran alternately, three times each. Subnets of 4 had 300 calls a second, and those of 13 had 150.

| Subnets × nodes | Nodes' CPU in s: turns | Carriers | Median hold, ms: turns | Carriers | Median buy: turns | Carriers |
|---|---|---|---|---|---|---|
| 8 × 4 | 16.4 to 18.1 | 15.7 to 16.7 | 1,082 to 1,096 | 1,090 to 1,097 | 2,672 to 2,688 | 2,717 to 2,920 |
| 8 × 13 | 41.8 to 43.1 | 39.4 to 41.3 | 1,121 to 1,130 | 1,133 to 1,144 | 2,708 to 2,713 | 2,811 to 2,874 |
| 76 × 4 | 275 to 299 | 285 to 292 | 1,416 to 2,214 | 1,461 to 1,741 | 4,495 to 6,210 | 3,820 to 4,501 |
| 40 × 13 | 321 to 335 | 303 to 310 | 1,753 to 1,983 | **2,881 to 3,142** | 4,767 to 5,372 | **7,123 to 7,688** |

Every record passed. Among 8 subnets the new build used carriers, because of the slow pace, and the old one its makers.

**The load was chosen badly.** The last two rows filled the machine, as their holds show, so they do not tell what a call costs among many subnets. For each node it was about 1.5 and 1.8 times the cost among 8, against an aim of 1.15.

### Why the last row lost

**A full machine uses all of its CPU whatever the design, so equal CPU meant nothing. What differs is the CPU for each round, and rounds lengthen until it fits.**
We played 40 × 13 again with CPU to spare, at a pace of 1,000 ms and 100 calls a second for each subnet. These are single runs on a shared machine, for each node and round:

| | Slices in a block | Messages; KB sent | CPU, ms | Of that, the voting thread | Hold: median; p99 | Buy |
|---|---|---|---|---|---|---|
| version 16, in turns | about 20 | 91; 89 | 26.2 | 10.6 | 1,506; 2,149 | 4,377; 6,852 |
| version 17, by carriers | about 39 | 105; 181 | 31.5 | 14.0 | 1,520; 2,290 | 4,038; 5,215 |

So with room, holds are alike and buys a quarter quicker. But a round costs a fifth more, which we take to be why holds were half as long again where turns had already filled the machine. One ms of the difference is the logging for `timeline`, which only the second had.
Such a load is the carriers' worst case: most nodes have no calls, so slices are most of the bytes and batches, and every wake-up finds cold caches. At a real load [a call costs 10% more among 28 subnets than among 8](seventy-six-subnets.md#a-rehearsal).

Our first guess, that checks before the vote had shed load, was wrong. What we mended is the rule that brought carriers in whenever the pace was slow, since that added this cost just when CPU was short: 14 × 13 on four full cores had median holds of 10.2 s with it, and 6.9 s on version 16.
**Past 25 streams the cost stays.** Fewer carriers for a light load would save batches, but nodes would have to agree on their number. It was not built.

## Options

Only carriers were built. The rest was compared by reasoning.

| Considered | Why not |
|---|---|
| The maker carries all, and f + 1 check | A trip quicker, but 145 KB to 12 peers is 29 ms at 480 Mbit/s, in every block and so for holds too. It wins only over about 1.4 Gbit/s |
| Carriers that change with each height | Each needs a request and a repeated slice in every round. A fixed one is sent each slice once |
| Slices inside the batch of calls | It saves a signature for each node and round. But when a source changes its epoch such a batch must be dropped, and its calls with it |
| Each voter checks three of the nine signatures | No attestations, but seven keys could forge a slice. `headers.binding` counts on n - f |
| Attestations before the vote, in the trip that carriers add | It needs no keys in the batch. But the maker must then check all 675, or a lying carrier could spoil its block |
| **A small tree of slices under the header** | The witness would fall from 600 bytes to about 290, which is a fifth of a slice and a few hashes. It is not worth a second root in every header, which clients check too |
| One aggregated BLS signature for a block | 75 Miller loops are about 20 ms, several times the 675 signatures |
| A two-round Schnorr multi-signature | 64 bytes and one check, but the signers must be fixed beforehand, so any fault brings back the whole cost |

**Why the batch names its keys.** A verdict after the vote must be the same on every node, also in a replay. But a node keeps only each subnet's newest keys. One that knew epoch e would find a forgery, and one that had moved on could not.
Keeping and fetching old epochs, or putting them in the state, each needs a new mechanism. With the keys in the batch, voters only compare them with the newest, as `epoch.slices` already had them compare epochs.

**What is given up.** f + 1 nodes of the *receiving* subnet can now have it take a forged message, as they already could a forged call. We had [twice refused that](stream-credit.md) for a smaller gain. The source's n - f are still needed otherwise.

## A wrong first try

Slices first shared the calls' `Sealer`. Local calls' p99 rose from 190 to 350 ms: slices are always waiting, so they used up the round's seal while its calls were still being checked. With a `Sealer` of their own it is 230.
That is still 20 to 40 ms more than with makers, in both sizes that we tried, and we did not find out why.

## An overloaded subnet

At four times the launch's load, buys that had taken their money [waited 10 to 18 s for their slices](where-the-time-goes.md), while new calls got in. The busiest subnet's own calls lengthened its rounds, and two limits on streams do not grow with a round:
a maker's 384 KiB for a block, and a tenant's 600 KB for each acknowledgement. By our estimate each let through 40% of the 5.9 MB a second that it needed. The rest queued at the sources, up to their quota of calls in flight, which is 18 s of that load.

A first rule gave four streams or more to carriers from a pace of 100 ms. It lifted only the first limit, and also met subnets that had no need of it. Now carriers come in when the streams have more for a block than a maker could carry, and windows are three times as wide.
Streams are then never the first thing to be short, so the subnet's own admission sheds the excess, and that falls on new calls.

In the simulator, seven subnets forward 5.25 MB a second to one whose own clients want three times its gas. A crossing call's median and p99, in ms:

| | The old window | Three times as wide |
|---|---|---|
| makers only | 4,740; 6,480 | |
| carriers always | 780; 1,000 | |
| carriers by a moving average of all streams' bytes | 2,220; 2,720 | 960; 2,580 |
| **by each stream's recent peak, of at most a carrier's batch** | 1,520; 1,960 | **860; 1,760** |

The p99 is the first two seconds, before the carriers come in. The wider window is what clears the backlog of that time. The cap for each stream keeps one heavy stream with the makers, who bring more of it than its carrier could.

On 26 hosts, with the moving average, one run each and on different VMs:

| Four times the launch | Calls/s answered | Slowest 1% of buys: waiting for slices | Worst p99: hold, buy |
|---|---|---|---|
| before | 201,000 | 10,347 | 7,889; 19,050 |
| after | 230,000 | 930 | 3,940; 4,308 |

**No call is slowed at its source,** though that was the plan:

| Considered | Why not |
|---|---|
| Admission holds back a tenant while one of its lanes is backed up | It cannot know where a call will go. So one slow subnet would slow the calls that do not need it |
| A client's call finds no room while its lane is backed up | It would wait before it takes money, but no less. Cells with waiting calls run in no group, and past 16,384 every call runs twice, so one busy subnet would overload the others |
| The destination holds back a tenant whose sources report a backlog | A backlog that its own load has not caused, such as a bulk copy's, would starve the tenant's calls for nothing |

So if other subnets' chains alone are more than a subnet can run, they still queue up to their quotas. At the launch's mix that takes about 16 times its load, by our estimate.

## Liars

Four nodes of 13 lie in each subnet, or in the receiving one. Without liars, a crossing call's p99 is 490 ms.

| They | p99, ms |
|---|---|
| carry nothing, and send their slices late | 770 to 850 |
| forge what they carry, and attest to each other's forgeries | 730 |
| forge it under their own key, and name it in their own blocks | 760 |
| have crashed | 600 |

With f + 1 such liars both forgeries stop the stream, which is the tests' control. With carriers forced on for every busy stream, 400 seeds of the simulator passed, and carriers sealed slices in 240 of them.
One liar was not built: a carrier that brings one old slice in every second block, so that its stream is never overdue. The makers' turn in every third block is what bounds it.

## Windows

- **`streams.window`** no longer matters among many subnets. `large_slices_stop_coming…` now gives 2.89 to 3.08 copies on eight seeds, against its limit of 3.3. Nothing was changed for it, and the [cures that were tried](watching-streams.md) still cost waits.
- **Previews** stay off past 8 streams. Signatures sent straight to a carrier would save a trip, for 75 more writes and reads by every node in each round.
- **`slices.window`** is 168 KB a stream for Gatehouse among 76 subnets, and 42 KB for a default tenant, where it was 14. A million calls a second put about 20 KB a second in each stream, so that lasts for 2 s without an acknowledgement.
  The price is that a default tenant can put 3 MiB in one subnet's way. With seven such floods, another tenant's longest crossing call took 530 ms, and with two on links of 480 Mbit/s, 1,070 (the tests allow 2,000).
  A tenant that uses only two of 76 subnets still has 42 KB. The destination could divide the window by its streams' recent bytes, and say so in its heads. This was not built.

## What stands in the way

1. A fixed cost for each stream and round, of about 0.1 ms on every node. Two thirds of it is execution's: about eleven rows.
2. Waits: the two trips. A source could send its witness to the carrier before it is endorsed, and the signatures to the maker. That would save one, and leave the maker 43 KB.
3. Bytes: the keys could be left out between nodes that know them, and the signatures' second halves be summed. Together that is 576 of 1,600 bytes.
