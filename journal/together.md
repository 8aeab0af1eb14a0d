# State, Links and World together

**A record** of the runs of State, Links and World together, and not a decision.

## The question

Do the lines State, Links and World hold together, on three subnets of 13 with at least 0.5 GB a node and the cache in the same ratio?

One machine cannot say. Each cold node makes about 20,000 reads a second, and [one disk gives 100,000](bugs/bug-330-cold-state-collapses.md), so 39 need about eight disks' worth. They also need 50 to 90 cores.
The smallest cluster that gives each node a disk and a link of its own has 39 hosts and three drivers.

## In version 11 the answer was no

The build was bffe2ee7. Each host was a VM with four cores, 300 Mbit/s, an MTU of 1,500 and 0.1% of its packets lost. The network gave 84% of the distance between nodes, below TCP, and the nodes added the rest.
Each column is one run of `plan --subnets 3 --scale 0.375 --users 5250000 --live --cold --width 4 --sites world`, without faults. Neither broke a promise.

| A node's state; its cache | 0.5 GB; 42 MiB, for 40 s | 1.3 GB; 107 MiB, for 30 s | Target |
|---|---|---|---|
| calls a second of the first driver: at best; at the end | 3,782; 1,807 | 5,578; 3,523 | 7,500 |
| a hold's median; its worst p99, s | 28; never | 5.3; 30 | 1.25 |
| a look's, s | 3.4; never | 0.29; 12 | 0.5 |
| events unanswered after 30 s | 456,101 | 0 | 0 |
| read from a node's disk, MB/s | 166 | 159 | |
| cores a node | 1.5 | 1.5 | |

In the first run, hosts were 15 to 47% idle, and up to 34% of their time was stolen. The network's tunnels took a third of a core on each.

A node read about as much in both runs, and the one with the larger cache answered twice the calls. One node with 128 MiB and a round trip of 30 ms answers all 7,500, and all reads too, on 184 MB/s.
So we infer that the cache is too small for what is in flight. At these distances a block holds several times as many calls, and more versions wait for a certificate. Their nodes cannot be evicted, so prefetched rows go before their block runs, and are read again.
That need does not shrink with the state, so 2 GiB might hold it. A limit of these disks near 165 MB/s would look the same, and we did not probe them.

Next, probe the disks, and run the same sale with 512 MiB to tell the two apart. The sale with four wiped nodes was not run.
`top` also showed each sampled node's main thread at 99%. The nodes' CPU time leaves no room for that, so it may be an artefact, but we did not check.

## Asking again

[Two nodes on one machine](small-caches.md) showed the collapse, and then its fix. They cannot show 13 cold disks, streams between cold subnets, or wiped nodes that fetch from cold sources over long, lossy links.
So the question stands for the same 42 machines: do the three lines hold together now, also with four wiped nodes in each subnet?

**The answer is still no.** Each column is one run at a width of 8, but for the first, with 0.5 GB and 42 MiB of cache a node. The network gave 87% of the distance, below TCP, with BBR. Some hosts lost half of their CPU to other tenants.
The first two ran a1e9acd6 with three drivers, and the others a6c6da4c with six. None broke a promise.

| | No cold state: `--cell-kib 1` | Cold | Cold | Cold, but the disk costs no gas |
|---|---|---|---|---|
| cores a host; seconds | 4; 20 | 4; 40 | 8; 40 | 8; 30 |
| calls answered a second, of a subnet's 7,500 | all | 5,100 | 4,900 | 6,900 |
| blocks a second | 3.1 | 1.6 | 1.5 | 2.3 |
| a hold's median; its worst p99, s (1.25) | 1.1; 4.0 | 5.5; 45 | 4.9; 50 | 2.3; 8.1 |
| a look's, s (0.5) | 0.10; 2.8 | 0.24; 1.3 | 0.28; 1.7 | 0.14; 1.0 |
| events unanswered | 0 | 0 | 2,506 | 0 |
| read from a node's disk, MB/s | | 101 | 100 | 102 |

With the same cache, version 11 had ended at 1,800 calls a second. The disks gave 47,000 to 76,000 reads a second, so they were not the limit. The last column is no valid test: its subnets stated 2 GiB, which their nodes did not have. Three causes are left.

1. **World and Links miss together, without any state.** On one machine, `onsale --subnets 1 --scale 0.125 --cell-kib 1 --sites world` made 5.3 blocks a second, and holds took 1,087 ms. With `--link-mbit 300` it made 3.3, and they took 1,902.
   We guess that a lost packet of any batch costs its voter a round trip. By calculation that befalls a third of the voters in each round, and more as rounds and batches grow.
2. **A block's gas is fixed, however long its round.** At a width of 8 it holds about 3,000 cold calls, so a subnet needs 2.5 blocks a second. The last column shows what more gas would gain. It should follow the round's length.
3. **Messages from other subnets are not prefetched.** Execution waited for about 5,000 records a second, against 1,700 on a lone subnet.

**The run with wiped nodes failed by our own mistake.** It had half the load, and a script of ours spoilt the nodes' settings at their restart, so four in each subnet stayed down. It fell behind, left 36,545 events unanswered, and **broke P7**:
one subnet certified nothing for 14 s. All nine of its nodes were needed. One had two thirds of its CPU stolen, and was 10 to 14 blocks behind in execution. No answer was wrong.

## Version 13: the question

[Gas now follows the round](gas-for-long-rounds.md), streams' rows are prefetched, and [BBR no longer pauses a link](lossy-links.md). Do State, Links and World hold together on three subnets of 13, with 0.5 GB a node and the cache in the same ratio?
And on the same machines, does each of State, Links, Europe and World hold by itself, and does a copy of 10 GB finish? One machine's disk cannot carry 13 cold nodes. That takes 39 hosts and six drivers, and five more machines for the copy.
A short first visit, before the last changes, is to show what is still wrong.

## Version 13: the answer

**Still no.** Every event is now answered, but the backlog still grows. Links holds by itself, and the copy finishes. [Benchmarks](earlier-benchmarks.md#state-links-and-distances-then) has the figures of 683cf296. No run broke a promise.

| Run | Options of `plan` | The network's part |
|---|---|---|
| together | `--subnets 3 --scale 0.375 --users 5250000 --cell-kib 100 --live --cold --width 8 --memory-mib 42 --sites world` | 300 Mbit/s, 0.1% loss, and the least round trip between seven groups of sites. Nodes and drivers added the rest |
| State | `--subnets 1 --scale 0.125 --users 1750000 --cell-kib 305 --live --cold --width 4 --memory-mib 128`, and a restart at 45 of 90 s | none |
| Links | `--subnets 1 --scale 0.125`; nodes 0 to 3 wiped at 5 s | 300 Mbit/s, 0.1% loss and the whole round trip |
| Europe, World | `--subnets 2 --scale 0.25 --sites NAME`; sites 0 to 3 down from 10 to 30 s | none |
| the copy | `--subnets 1 --nodes 4 --scale 0.002 --cell-kib 122100 --live --cold`, on six cores each | as Links, but 1 Gbit/s |

The MTU was 1,500, with BBR. Links' use is from the hosts' own counters, which we failed to fetch for the first wiped run.

| Together | 660d23a9, six cores | The same without [BBR's restarts](lossy-links.md), and four of each subnet wiped at 10 of 75 s | 683cf296, eight cores |
|---|---|---|---|
| a hold's median; its worst p99 over all sites, s | 2.0; 17 | 21; never | 3.0; 23 |
| a look's | 0.14; 5.1 | 0.24; 5.0 | 0.19; 1.1 |
| events unanswered | 0 | 413,793 | 0 |
| most CPU stolen from a host, % | 35 | 40 | 35 or more |

Version 12's holds had taken 4.9 and 50 s. The last column has [the better test of idleness](gas-for-long-rounds.md#what-we-got-wrong), yet is worse than the first, on other VMs. So that change has no measured gain.

### What is left, and why

- **Rounds last 450 ms or more, where idle ones last 180.** In the first run a subnet answered about 6,600 calls a second. Its median block took 80 to 360 ms to execute, by the host, and blocks took 400 to 1,000 ms to be finalized.
  Nodes sent about 90 Mbit/s in bursts. [Lost packets](lossy-links.md#what-is-left) are the likely cause, and need another transport.
- **Slow hosts ask for no more gas,** as the rule intends. In the last run, node 0 took 250 to 540 ms for most blocks of 110 to 250 million, and many blocks ended at the usual limit.
- **Cold reads are a host's greatest cost.** Of six cores, 20% went to prefetching, whose busiest functions were the kernel's; 8% to the network's tunnel; 6% to execution; and 54% was idle or waiting for the disk. Batched reads, as with io_uring, are the next step. State alone read 134 MB/s a node, and we have no profile of it.
- **With four wiped, the slowest of nine sets the pace.** Certificates came 2 to 6 s after their blocks, and blocks were then empty. One wiped node that we traced filled 93% of its link, but then needed further snapshots. Six of the twelve served after 40 to 61 s, and six not in time.
- We have no profile of World with four sites down, nor of the copy's slow holds.
