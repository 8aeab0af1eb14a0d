# A round among many subnets

**Replaced by** [carriers](carriers.md).

## The problem

Under an even load every stream has a slice in every round. Each one cost its destination a request, three answers, and at every node nine
signature checks and a witness. So a round grew dearer with each subnet, and a node of one core had little left for calls among 76.

Figures are from a 32-core EPYC VM, one run each. It was a slow one: a round of 13 nodes cost it 12 ms where an earlier Xeon took 8, and like runs differed by a tenth.
By a rough profile, signatures are about three fifths of what a further subnet costs, and messages a quarter.

## Options

| | |
|---|---|
| f + 1 nodes check a block's slices and attest | Reasoned. It saves 8/13 of the signatures and nothing else, and five nodes of the receiving subnet could forge a message |
| Each voter checks three of the nine signatures, chosen so that any five voters cover seven | Reasoned. The same saving with no further message. But seven keys could then forge a slice where it takes nine, and honest nodes could disagree about a block |
| One threshold signature in place of nine | [Measured before](stream-credit.md), and dearer |
| Route through a grid of subnets | Reasoned. A second crossing adds 200 ms each way |
| **A block takes from about 25 streams, and the makers share them out (L7)** | Chosen. It divides every cost of a certified slice, and changes no check |

The first two would also help among 8 subnets, which L7 does not. By arithmetic they would save 0.15 of a core at the launch on one machine, and 0.4 at `--scale 0.4`.
That is too little to give up slack for.

## What it saves

Nothing but buys, each of a random seat, so nearly all cross twice. The pace is fixed and slow, so that the nodes fit. "Before" is the same build with no limit on
a block's streams. Up to 26 subnets the two are the same. CPU and traffic are for one node and round.

| Subnets × nodes | Buys a second and subnet; pace | ms of CPU, before | After | Messages sent | kB sent | Replicas' cores |
|---|---|---|---|---|---|---|
| 8 × 4 | 250; 300 ms | 15.8 | | 25 | 46 | 1.7 |
| 76 × 4 | | 22.8 | **17.5** | 76, then 28 | 136, then 52 | 20.9, then 17.5 |
| 8 × 13 | 125; 400 ms | 14.3 | | 82 | 50 | 3.7 |
| 32 × 13 | | 16.1 | **15.5** | 70, then 62 | 85, then 50 | 16.0, then 15.7 |

Part of what is left is the clients' thread, since the slower buys made the driver send calls again: 1.0 ms more at 76 subnets, and 0.5 at 32. Another part is the state, where every stream
still gets a slice in each block. 76 subnets of 13 at 150 buys a second each did not fit the machine, before or after. They fell far behind, and failed the checker's rule that a subnet keeps finalizing.

## What it costs

A crossing waits for its stream's turn, and for the time between the one answer and the block. That is counted in rounds, so at the slow paces above
a buy's p99 rose from 2.0 to 3.1 s, and from 1.7 to 3.0 s. At the usual pace we can only lower the limit, so that 4 subnets spread their streams as 76 would.

| 4 subnets of 13, simulated | A crossing call, p50 and p99 in ms | Certified slices in a block | Messages a block |
|---|---|---|---|
| every stream in every block | 360, 430 | 3.0 | 11.7 |
| over three blocks | 570, 690 | 1.2 | 2.4 |
| that, with four liars in each subnet who take no slices and send theirs late; the worst of three delays | 670, 1,160 | 1.6 | 4.6 |

| Real nodes, `--subnets 4 --scale 0.25`; p50 and worst-window p99 in ms | Hold | Buy | Give | Replicas' cores |
|---|---|---|---|---|
| every stream in every block, 10 s | 174, 213 | 384, 473 | 728 | 16.4 |
| over three blocks, 10 s | 171, 209 | 543, 719 | 1,173 | 15.3 |
| that with `--faults chaos`, 35 s | 181, 402 | 550, 958 | 1,454 | 16.3 |

So among 76 subnets a buy has about 280 ms to spare before any queueing. If buys miss there while CPU is left, raise `STREAMS_PER_BLOCK` to 38, which makes it two blocks.

**A wrong first try** saved only a third. It took any slice that a batch had shown, and the chain lacked, for a backlog. But a maker checks the block ahead of its own
before that is in the chain, so nearly every stream looked backlogged. Now only an answer that stops short of its stream's head counts.

## 988 nodes under chaos: still missed

`onsale --subnets 76 --scale 0.02 --faults chaos` should have holds within 2 s. Its streams are nearly idle, so L7 does nothing there. The machine is full of
rounds, at two a second, and of the restarts, at 25 a second. Admission also takes rounds so slow for overload, and refuses a call that has waited 400 ms for its batch.

We let the pace of a subnet with light blocks stretch to 650 ms, and lengthened admission's limits, the probes and the acknowledgements to match.

| Hold, p50 and worst-window p99, ms | As it is | Admission's limits lifted | And the long stretch |
|---|---|---|---|
| 19 subnets on 8 cores, 45 s | 1,076, 3,069 on 6.5 cores | 871, 2,532 on 6.5 | 579, 2,045 on 5.6 |
| 76 subnets, 60 s | 1,731, 5,904 on 27.2 | | 1,400, 4,609 on 24.7; and 1,648, 7,533 on 23.3, beside other work |

Every call was answered, with no violation. Once the faults had ended, the long stretch halved the waits, to a p99 of about 1.2 s. But under them the machine was full even at 650 ms.
It was a new rule in four crates that did not reach the aim, and with it a simulated contest passed its limit of 1 s, at 1.04. So it is not in. Turning off huge pages, whose
clearing took up to a tenth of the machine, made a round dearer by a fifth, in a run that also had the longer probes.

The next thing to try is the cost of a thin stream. Each of its slices goes to all 13 nodes, and so does the acknowledgement, and a node that restarts makes 87 handshakes.

Idle, the 988 nodes used 3.2 and 3.5 cores in two spans of 9 s, against an aim of 6. That build had the long stretch too.

## Drivers for separate machines

None of this is measured. Every driver has a lane to every subnet, so much of its work does not shrink with more drivers. For each subnet it checks 20 certificates a second, at 1 ms, and exchanges 100 frames
a second with each replica in use, at 0.4 ms between VMs. That is 0.06 of a core, and an event adds about 40 µs. A lane uses one replica below 800 events a second, and two above.

| At 12,000 calls a second and subnet | Drivers of 8 cores | Cores that each would use |
|---|---|---|
| 32 subnets | 48 | 2.9 |
| 76 subnets | 80 to 90 | 5.8 |

Fewer than one driver for every 800 events a second of a subnet would double the frames.
