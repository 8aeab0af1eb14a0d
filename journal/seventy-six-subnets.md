# Seventy-six subnets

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

The 8 subnets ran on 683cf296, with the seeds 64111 to 64114, on two sets of machines. [The benchmarks](../docs/benchmarks.md#growth) have the options. Every record passed.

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

## A rehearsal

Carriers have never run at a real load, which takes 27 subnets of 13 and 350 cores. What do they cost a node there, and how long do crossings take when some machines are slow?
We take 28 subnets with the full run's load each, on 46 hosts and 20 drivers. That also tries the scripts, and shows how fast records are gathered and how much room their check needs.

It showed that rounds wait for execution, and that a tenth of the VMs get two thirds of their CPU or less. So a second, smaller visit asks whether a wider window on execution, or a lower priority for some threads, meets the row on sound machines.
