# Seventy-six subnets

**A record** of the runs with up to 76 subnets, and not a decision.

[The run of 988 nodes](#the-run-of-988-nodes) is at the end, and missed.

**The problem.** The line Growth asks that 76 subnets keep 80% of the throughput of each, with the same cores for a node. [The one attempt](earlier-benchmarks.md#988-nodes-on-separate-machines) had too few drivers.
Waits are in ms, and are the p99 of the worst window.

## On one machine

We suspected the fixed cost of thin streams, which grows with the number of subnets. These are single runs of 57905c5c on a busy 32-core machine, with `--nodes 4 --cell-kib 1 --seconds 10` and 375 calls a second for each subnet.

| Pace | Subnets | Nodes' cores for 8 subnets | Messages; bytes for a call | Driver's cores | Driver late | hold | buy |
|---|---|---|---|---|---|---|---|
| 120 ms | 8 | 2.4 | 2.1; 2,087 | 0.6 | 10 | 259 | 618 |
| 120 ms | 32 | 2.6 | 2.5; 2,793 | 2.1 | 10 | 316 | 931 |
| the default | 8 | 4.4 | 6.8; 3,373 | 0.8 | 7 | 209 | 447 |
| the default | 32 | 3.5 | 4.0; 4,549 | 2.3 | 10 | 337 | 756 |

**The cost is nearly flat.** At a fixed pace a call takes 10% more CPU among 32 subnets, and that is at a twentieth of the launch's load, where fixed costs are nearly all there is. The last row is cheaper only because its rounds stretched.
In profiles of the last two, Ed25519 took 10.6% of the nodes' samples both times, and the streams' own code 1%. What grows is a buy's wait, since [streams take turns](many-subnets.md) past 26 subnets.

**The drivers keep up.** One driver of 64 played its share of `--subnets 76 --scale 9.5` against subnets of one node. It used 3.6 and 2.7 of its 8 cores in two runs, and 5.7 GB.
That rehearsal also showed that laying out 380,000 cells took 75 s, on two threads that check a certificate for each subnet and round. With a thread for every four subnets, up to the machine's cores, it took 26 s.
The second run had newer nodes too, so that is not the change's gain alone.

## The question for separate machines

With one core for each node, do 76 subnets meet the first row at 80% of the highest rate for each at which 8 subnets meet it?

One machine has a thirtieth of those cores. The smallest cluster has 124 hosts of 8 cores, and 64 drivers, which the rehearsal leaves about half busy. The 8 subnets get 13 hosts and 7 drivers.

### Only half was answered

The 8 subnets ran on 683cf296, with the seeds 64111 to 64114, on two sets of machines. The options were `--even --cell-kib 1 --users 800000 --seconds 15`, driven with `--linger-ms 20`. Every record passed.

| Set | Calls/s each | hold | buy | Yardsticks a call | The median host was busy | Most steal at a host |
|---|---|---|---|---|---|---|
| first | 9,000 | 364 | 768 | 1.45 | 52% | 26% |
| second | 12,000 | 437 | 901 | 1.11 | 53% | 24% |
| first | 13,500 | **529** | **1,048** | 1.07 | 57% | 34% |
| second | 15,000 | 491 | 955 | 0.96 | 57% | 12% |

We tried no higher rate, so 76 subnets must carry at least 12,000 calls a second each.

**They were not run.** The cluster, which [the launch](the-launch.md#version-13) shared, then stood idle for over eight minutes. That wasted 130 of its 298 core-hours, and left 88 for a run that needs about 200.
The plan was `--subnets 76 --scale 15.2 --even --cell-kib 1 --users 7600000 --seconds 15`, with a start about 150 s ahead.

We expect buys to miss. At that rate they have 100 ms to spare among 8 subnets, and taking turns at the streams cost them about 250 ms [in a smaller test](many-subnets.md#what-it-costs).
[Carriers](carriers.md) have since replaced those turns.

## A driver for a million calls

The driver could not have played the standard sale at that size: 33 million users, 667,000 cells and 180 million events.

| Was | Would have cost | Now |
|---|---|---|
| Every driver derived every user's key and pass | 150 s and over 20 GB each, by our estimate | Only its own users' |
| Every driver kept every cue, and each lane read its subnet's | 3.6 GB each | Only its own. Each still draws the whole trace, on one core, while the world is laid out |
| The first driver laid out, watched and read all subnets | minutes, and its own users' waits | Each tends its share of the subnets |
| A start that was fixed beforehand | idle machines, or the whole run if it was too early | The machines wait for one another |
| The checker kept all its sorted copies | about 32 GB of scratch | It frees each as it reads it. 33 million events took 3.4 GB and 58 s |

Splitting the users by subnet would have saved each driver 76 subnets' certificates and thin frames. But a buyer's newest height must follow it from its wallet to the section, so a user needs one driver.

## A rehearsal

Carriers had never run at a real load. So 28 subnets of 13 took the full run's load each, 13,158 calls a second with standard cells, on 46 hosts and 20 drivers. Eight subnets then had the same on 13 of those hosts. One run each, and every record passed.

| | Hold: median; worst p99 | Buy | Round | A crossing | A node's cores | Yardsticks a call |
|---|---|---|---|---|---|---|
| 8 subnets | 363; 751 | 941; 1,951 | 103 | 146 | 0.53 | 1.17 |
| 28 | 532; 2,824 | 1,548; 3,863 | 129 | 263 | 0.56 | 1.29 |
| 28 with chaos | p99 16,071 | p99 17,999 | | | | |

**Eight subnets already miss the row.** Version 13 met it at this rate, but for 15 s, with cells of 1 KiB and a quarter of the users.

- The hosts are four fifths full: eight nodes take 4.3 of their 8 virtual cores, the VMs' tunnels and drivers about 0.9, and their own hosts withhold 0.7. A node's threads wait for a processor 2.7 times as long as they run.
- So execution takes 30 µs of the clock for a message, where it runs for 10. A quorum has executed a block 269 ms after its making, and under `making.room` that is two rounds.
- One VM in ten loses 30 to 40% of its CPU, and takes 70 to 90 µs for a message. The subnets that have several of those have the slowest holds.
- Of the 10% more CPU among 28 subnets, most is the clients' thread: 9.8% of a core against 6.5, for 20 drivers' thin frames against six drivers'.
- A crossing by carriers is as long as a call's own way into a block, and the endorsement before it. Both are sealed for a forecast, and wait when the block is late.

### What helps at one core a node

Eight subnets played the same 20 s in turn on 19 other VMs, which were slower. Each figure is one run's median and worst p99.

| | Hold | Buy |
|---|---|---|
| as it was | 444; 835, and 496; 1,014 | 1,181; 2,109, and 1,379; 2,397 |
| a window on execution of 3 | 495; 933 | 1,332; 2,080 |
| of 4 | 476; 937, and 472; 937 | 1,279; 2,015, and 1,276; 2,105 |
| of 4, and the clients' thread at niceness 6 | 433; 779 | 1,121; 1,924 |
| of 4, and execution and the verifiers too | 644; 2,107 | 1,697; 3,450 |
| chaos at 80% of the load, as it was | 987; 7,146 | 2,559; 9,160 |
| the same with a window of 4 | 685; 3,232 | 1,875; 5,218 |

**We expected the window to shorten calm rounds, and it did not:** the CPU that it frees for more rounds is not there. It halves the tail under chaos, where every quorum has the slowest sound node. So it is 4 once the pace has stretched to 75 ms.
A lower priority for the clients' thread gained about a tenth, which is close to the noise, and that thread now also carries [hints](hints.md). We left it.

**Timing the VMs beforehand does not find the slow ones.** One that lost nothing during 5 s of arithmetic lost 34% during a sale. We suspect the faults of new pages, which the VM's host must serve: zeroing and mapping them is 7% of a host's samples.

## The run of 988 nodes

**Growth is missed: no rate is shown to meet the row among 76 subnets.** 988 nodes ran on 124 VMs of 8 cores, with standard cells, `--even`, and the quick profile. Each row is one run.
Many of these VMs had no AVX-512, so a signature took 22 µs in a batch, where the rehearsal's took 5.

| Subnets | Offered calls/s | Drivers | Answered | Look: median; worst p99 | Hold | Buy | Record |
|---|---|---|---|---|---|---|---|
| 76, for 60 s | 1,000,000 | 52 | about 59% | | | | **lost** |
| 76, with chaos | 1,000,000 | | **never ran** | | | | |
| 76, for 20 s | 300,000 | 24 | 288,164 | 191; 2,235 | 558; 2,352 | 1,171; 2,684 | passed, with 18 million events |
| 8, on 13 of those hosts | 31,600, the same for each | 9 | 31,142 | 39; 77 | 247; 358 | 576; 756 | passed |

### A million

It was overloaded from its first seconds. All that we have is 13 drivers' lines of progress: each answered 10,300 to 12,300 of its 19,200 calls a second, and 27,000 to 30,000 of its 38,500 reads. Their backlogs were answered by second 125.
One host was 89% busy: execution 27%, verifiers 15, clients 15, voting 11, the VM's tunnel 10, checkpoints 7. Reads fell behind too, so we cannot say how much of the miss was the drivers'.

**Then we lost the record.** Those drivers were at rest, and waited 190 s for some other, until the run's time was up. Its machine's files were not fetched, so we do not know whether it was slow, stuck or gone.
The barrier would have waited 15 minutes, and named nobody. That wasted about 100 of the run's 276 core-hours, and the sale with chaos. We had rehearsed a driver that fails, but not one that hangs. The wait is now a minute, and the first driver names who is late.
Drawing the trace also took 86 s on these VMs, against 17 for the layout.

### 300,000

**The plan had too few drivers.** We chose 24 by their events, but by our estimate half of a driver's cost among 76 subnets is fixed: it checks every subnet's certificates, about 900 a second. Each used 4.1 cores for 37,500 events a second, where one of eight subnets used 1.0 for 10,500.
From a block's certificate to a verified reply took 156 ms for a typical hold, and 2,053 for the slowest 1%. Looks on the best drivers had a p99 of 700, and on the worst 4,561. We have no profile of a driver, so the VMs' tunnels may share the blame.

The nodes' own part is not spoiled by that:

| | 8 subnets | 76 | Aim |
|---|---|---|---|
| yardsticks a call | 2.75 | 3.26, or **19% more** | 15% |
| a node's verifiers, in % of a core | 4.1 | 8.8 | |
| its state's thread; its voting thread | 9.6; 17.9 | 10.8; 16.9 | |
| a round: median; p99 | 63; 95 | 81; 283 | |
| a median block is certified after | 122 | 171 | |
| a typical buy's two crossings | 147 | 344 | |
| a typical buy, without its reply | 569 | 1,041, or **472 more** | 50 more |

The cost counts answers within the 20 s, which flatters the 8 subnets by 3%, and the 76 saved CPU by their longer rounds. Nearly all that is added is the check of endorsements: 675 signatures a block, of which each node checks 5 in 13.
Waits were worst in the first seconds, when 37,000 links between subnets were being opened. A median hold fell from 939 ms to about 420 by second 9.

## What stands in the way

1. **A node's CPU.** At 13,158 calls a second, even 8 subnets fill four fifths of their hosts and miss the row. About 40 µs a call would have to become 28, by our estimate, and [execution](execution-cost.md) is the largest part.
2. **Endorsements,** on processors without AVX-512. They doubled the verifiers' work at 300,000 calls a second. Slices that carriers take in every second block would halve it, for half a round of each crossing.
3. **The driver's pairings.** Checking many subnets' certificates together needs one Miller loop for each, where it now takes two and a final exponentiation. Until then, take 50 drivers at any rate, and profile one.
4. **Links that open with the sale.** Nodes could dial their partners when they start. We have not separated that from the drivers' own start.
5. **The trace,** which every driver draws whole on one core.

A next run should begin at 150,000 calls a second and climb, so that an overload comes last.
