# Carriers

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

**The last row is a loss that we have not explained.** Our guess is that checks before the vote slowed the old rounds, which shed load, while carriers keep the pace and let the later stages queue.
The simulator agrees as far as it can: with every worker's job up to 30 ms late, 33 subnets had rounds of 84 ms by makers and 67 by carriers, and local calls of 283 and 255. Its nodes never share a processor, though.
Another guess is that the carried signatures put three teams of checkers on duty in place of one, so that more nodes can hold up a block. A pace that is set to 400 ms has little to gain from the stretch, which is what should shed load. A try on four cores of a busy machine was void: both ways broke the promise of progress, with holds of 8 s.
Play 28 × 13 with `timeline` on a machine that has CPU to spare, and then without, before trusting this design near its CPU's limit.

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

## Long rounds

At four times the launch's load, crossing buys [waited 18 s for their slices](where-the-time-goes.md). A maker's window is 384 KiB for each block, which is 1.9 MB a second in rounds of 200 ms. By our estimate the busiest subnet was sent about 4.
A larger window would lose rounds on the links that we design for. So from a pace of 100 ms, four streams or more go to carriers.
In the simulator, seven subnets sent 3,500 messages of 8 kB to one in 10 s, at a pace of 200 ms. Makers had taken 1,646 by then, and carriers 3,440. That load was not played again on real machines.
The price is a trip for each crossing: in the table above, a buy among 8 subnets waits 40 to 230 ms longer, or 5 to 30 at the usual times.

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
- **`slices.window`** is 56 KB a stream for Gatehouse among 76 subnets, which is about three times what a million calls a second keep in flight. For a default tenant it is 14 KB, or about 200 messages a second, even if it uses only two subnets.
  A source cannot tell that from 75 sources that flood one destination. The destination could say in its heads how many of its streams are heavy, and sources divide by that. This was not built.

## What stands in the way

1. The loss on full cores, above.
2. Waits: the two trips. A source could send its witness to the carrier before it is endorsed, and the signatures to the maker. That would save one, and leave the maker 43 KB.
3. Bytes: the keys could be left out between nodes that know them, and the signatures' second halves be summed. Together that is 576 of 1,600 bytes.
4. Not run: 988 processes on one machine, and any run on separate machines.
