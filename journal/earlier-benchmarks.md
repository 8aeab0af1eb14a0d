# Benchmarks up to protocol version 5

**A record** of earlier versions' benchmarks, and not a decision.

This was `docs/benchmarks.md` until that page was cut to the current figures.

Waits are in ms: the p99 of the worst 10 seconds, at a 30 ms round trip. [The target](../gatehouse/onsale/README.md) has two rows:

| | look | hold | buy | give |
|---|---|---|---|---|
| first: no faults | 250 | 500 | 1,000 | 2,000 |
| second: 4 of 13 faulty, or bots | 500 | 1,000 | 2,000 | 4,000 |

Misses are in bold. Every run below passed the checker. Unless it says otherwise, it left nothing unanswered and had 100% fresh reads. *The Xeon* and *the EPYC*
are 32-core VMs with one disk. The baseline is `3b8ebff` ([its page](baseline.md)). Unless it names a later one, every figure on this page is from commit `9ec18d6` or before,
and so without the cost of [the fixes since](bugs/README.md).

## The last runs before the fixes

At `9d04f6a`, on an EPYC with nothing else running. Each row is one run of `cargo xtask onsale` for 60 s on a new seed. **Most miss their aim.**

| | look | hold | buy | give | Median hold | Cores: replicas, driver | Aim for hold, buy |
|---|---|---|---|---|---|---|---|
| `--subnets 4 --scale 0.25` | 45 | **222** | **492** | 739 | 167 | 13.6, 1.5 | 210, 480 |
| that with `--rtt 150 --faults crash` | 313 | 974 | 2,068 | 3,105 | 673 | 6.6, 1.3 | 1,100, 2,600 |
| `--scale 0.4` | 52 | **363** | 745 | 931 | 208 | 21.7, 2.6 | 230 |
| `--scale 0.8` | 140 | **1,468** | **2,466** | **3,094** | 261 | 21.2, 4.0 | 500, 1,000 |
| `--scale 1` | 126 | **833** | **1,444** | 1,899 | 365 | 21.9, 4.7 | 500, 1,000 |
| `--scale 0.6 --faults chaos` | 123 | 795 | 1,616 | 2,331 | 269 | 22.4, 3.2 | 1,000, 2,000 |

At `--scale 0.8` most seconds have a p99 of 300 to 450 ms. The worst window has one of 1,751, at 35 s, whose cause we have not found. At `--scale 1` the seconds
range from 390 to 1,050. [The journal](full-machine.md) has the profile, and [runs with other faults](faulty-rounds.md).

**A slower EPYC, on a busy host, could not carry `--scale 0.8`.** There `76d73a8` and `e01ce0d` ran in turn, three times each. `e01ce0d` is one commit before
pools learned to use fewer replicas. Freshness was not noted.

| | hold | Replicas' cores |
|---|---|---|
| `76d73a8`, `--scale 0.4 --pace-ms 120` | **24,892, 1,197, 5,647** | 25.9, 24.3, 24.9 |
| `e01ce0d`, the same | 477, **9,373**, 364 | 21.8, 22.1, 21.6 |
| `e01ce0d`, `--scale 0.4` | **643, 571, 966** | 23.0, 23.1, 22.8 |
| `e01ce0d`, `--scale 0.8` | **endless: 326,070, 99,307 and 303,354 events unanswered** | 24.0, 24.5, 23.8 |

The rest of this page is older.

## Protocol version 4

`cargo xtask onsale --subnets 4 --scale 0.25` on an EPYC with nothing else running. The two commits ran in turn, for 60 s on new seeds.
**The median run's wait fell by 19% for holds, 16% for buys and 19% for gifts, and the replicas use 80% more CPU.**

| | look | hold | buy | give | Replicas' cores |
|---|---|---|---|---|---|
| `76d73a8` | 62, 60, 62 | 360, 348, 347 | 722, 701, 694 | 1,066, 1,052, 1,047 | 12.7, 12.2, 11.7 |
| `81d933a` | 50, 49, 50 | 271, 280, 292 | 574, 589, 588 | 841, 854, 860 | 22.2, 21.9, 21.9 |

Holds wait about 40 ms longer than in the next section's runs of version 3, against the same baseline. We have not yet found which change
costs that. The yardstick read from 37 to 54 µs while the CPU stayed the same, so trust the cores.

## Rounds of 50 ms

`cargo xtask onsale --subnets 4 --scale 0.25` on the EPYC, with nothing else running. The two commits ran in turn, for 60 s on
new seeds. **The median run's wait fell by 31% for holds, 23% for buys and 24% for gifts, and the replicas use 70% more CPU.**

| | look | hold | buy | give | Replicas' cores |
|---|---|---|---|---|---|
| `76d73a8` | 62, 61, 62 | 365, 346, 348 | 726, 698, 704 | 1,063, 1,052, 1,057 | 13.2, 12.1, 12.6 |
| `9da0b5b` | 50, 50, 52 | 239, 241, 259 | 541, 532, 579 | 808, 801, 879 | 21.4, 21.4, 21.8 |

One subnet at the same load (`--subnets 1 --scale 0.0625`) on an 8-core EPYC VM, at `74e583f` without link-time optimization, one run each:

| | no faults | `crash` | `slow` | `lie` | `chaos` | `--rtt 150` | that with `crash` |
|---|---|---|---|---|---|---|---|
| hold | 219 | 438 | 338 | 383 | 366 | 772 | 870 |

Everything below was measured before this change, and has not been repeated.

## On one machine

Runs of 60 s, each on a seed of its own. **The Xeon meets the targets, but for bots and one run with crashes. The EPYC does the same
work in half as much CPU again, and misses several.** Both are shared hosts, and the Xeon's speed moves by a fifth from hour to hour: the runs
below fell in a calm one. [The journal](crowding.md) has worse runs, of nearly the same code.

### Two subnets at the launch rate

`cargo xtask onsale --subnets 2 --scale 0.25`, three runs each. On the EPYC the baseline and `05c5a1b` ran in turn. The aim is the first
row, 1.25 yardsticks and 1 GiB.

| | look | hold | buy | give | Replicas' CPU, s | Yardsticks | Memory, MiB |
|---|---|---|---|---|---|---|---|
| EPYC, baseline, median | 104 | 380 | 849 | 1,314 | 1,290 | **2.85** | 538 |
| worst | 109 | 390 | 881 | 1,329 | 1,333 | **2.88** | 541 |
| EPYC, now, median | 64 | 348 | 781 | 1,097 | 581 | **1.33** | 692 |
| worst | 65 | 398 | 813 | 1,160 | 585 | **1.36** | 692 |
| Xeon, `3417ed9`, median | 59 | 308 | 657 | 971 | 383 | 0.80 | 693 |
| worst | 62 | 316 | 673 | 1,023 | 420 | 0.92 | 699 |

The best run on the EPYC cost 1.24. The yardstick itself read from 37 to 47 µs in these runs, and up to 75 in others, so trust the seconds.

### 104 nodes

`cargo xtask onsale --scale 0.4` on the Xeon, at `3417ed9`. Three runs each, but for the bots.

| | look | hold, each run | buy, worst | give, worst | Replicas' cores |
|---|---|---|---|---|---|
| no faults | 59 | 306, 311, 312 | 670 | 1,029 | 15.8 to 16.8 |
| `--faults slow` | 69 | 543, 567, 622 | 1,264 | 1,780 | 15.7 to 17.1 |
| `--faults lie` | 65 | 688, 697, 709 | 1,258 | 1,683 | 17.4 to 18.8 |
| `--faults chaos` | 100 | 647, 740, 751 | 1,322 | 1,720 | 18.6 to 19.9 |
| `--faults crash` | 212 | 867, 901, **1,114** | **2,018** | 2,557 | 14.4 to 15.0 |
| `--bots`, one run | 458 | **2,584** | **3,925** | 3,957 | 21.6 |

Every catch-up was in time. The slow seconds of `crash` are not where the nodes die, but where 32 come back at once and fill the machine.
The bots' are the first six, before they can be told from people; after those no second's p99 passed 800 ms.

**On the EPYC this load still fills the machine**, with 24 to 27 cores of replicas. The two commits ran in turn, without faults. The later is
quicker on each seed, but their ranges overlap.

| | look | hold, each run | buy, worst | give, worst |
|---|---|---|---|---|
| `c95181c` | **886** | **10,987, 7,291, 3,034** | **11,473** | **12,723** |
| `3417ed9` | **475** | **4,451, 3,153, 1,718** | **6,091** | **8,489** |

The baseline's holds waited 21 to 38 s there.

### Waits against load

![The p99 of look, hold and buy against calls a second](../docs/images/load.svg)

One run a point, on the Xeon. **The highest scale that met the first row is 0.5**, or 30,000 calls and 60,000 reads a second, with holds at
348 ms; the baseline's was 0.2. At 0.6 they waited **534**, and at 0.7 **2,766**. CPU is the limit. The replicas use 13 cores at 0.2 and 18 at
0.5, so about 9 go to rounds whatever they carry, and a tenth of the machine stays idle however many threads are ready.

    for s in 0.2 0.4 0.5 0.6 0.7; do cargo xtask onsale --scale $s --out out/load/NAME/$s; done
    cargo xtask plot load --out docs/images/load.svg out/load/*/*

## The launch

`--scale 1`: 60,000 calls and 120,000 reads a second for 60 s, on 26 EPYC VMs of 8 cores with four nodes each, and ten more for the
drivers. Their tunnelled network adds a few ms to the round trip. The faults kill 4 of 13 in every subnet from 10 s to 45 s. These are all the runs made.

| | | look | hold | buy | give | Replicas' cores | Yardsticks | Most memory |
|---|---|---|---|---|---|---|---|---|
| `3417ed9` | no faults | 72 | 401 | 817 | 1,200 | 36.6 | 1.11 | 803 MiB |
| | killed | 65 | 545 | 1,352 | 1,915 | 32.9 | 0.98 | 810 MiB |
| `88feec0` | no faults | 57 | 328 | 716 | 1,096 | 33.0 | 1.33 | 836 MiB |
| | killed | 62 | 813 | 1,382 | 1,749 | 28.9 | 1.16 | 862 MiB |

Without faults the later commit was slower, on other VMs, whose yardstick was 42 µs against 32. On the same VMs, at the
busiest subnet's rate, [shifts](crowding.md) account for 5 ms of the median and for nothing that shows in the p99.
The world was laid out in 6 s. The slowest of the 32 restarted nodes served again after 7.4 s (earlier, 3.0).

**A real power cut.** Two subnets on 26 machines, at 6,000 calls/s. Every machine lost its power and its unsynced writes in mid-sale, and
the nodes were started 8 s later. The one whose log we read served again after 1.6 s. No saved call was lost, and the longest wait was 13.5 s.

## Where a call's time and CPU go

From the nodes' logs of one subnet at 7,500 calls/s, on an 8-core EPYC VM, before checkers worked in shifts. The median hold took 233 ms:

| Stage | ms |
|---|---|
| gathering in the driver, and the way to a replica (by its settings) | 20 |
| waiting for the round's batch (half a round) | 60 |
| the batch is checked, spread and attested | 45 |
| from making the block to its finalization | 52 |
| execution | 14 |
| the certificate | 18 |
| the proof, the way back and its check (the remainder) | 24 |

With 104 nodes on the Xeon at `--scale 0.5`, five seconds into the sale:

| Thread | Cores, of 20 | Mostly |
|---|---|---|
| sockets and core | 9.5 | the kernel, the runtime and TLS, 3.4; BLS, 2.0; votes' signatures, 0.6 |
| state | 6.7 | [the trie](cache-misses.md), 2.8; the sandbox and the cells, 1.2; routing, 0.4 |
| verifier | 3.3 | 5 of 13 check each call, 1.9; first touches of memory, 0.9 |
| log and checkpoints | 0.6 | |

## Against etcd

[The method](../docs/reference/benchmarks.md#against-etcd) is unchanged.

| Three runs each | | calls/s | p99 ms | µs a call a node | Times etcd's rate (aim 3) |
|---|---|---|---|---|---|
| Xeon, `3417ed9` | etcd | 10,374, 10,374, 11,313 | 127, 158, 381 | 109, 107, 103 | |
| | one subnet | 45,254 each time | 301, 282, 276 | 13.8, 12.7, 13.8 | 4.4, 4.4, 4.0 |
| EPYC, `05c5a1b` | etcd | 9,513, 8,723, 9,513 | 364, 177, 269 | 125, 131, 124 | |
| | one subnet | 24,674, 22,627, 26,908 | 424, 437, 437 | 26.8, 27.9, 23.5 | **2.6, 2.6, 2.8** |

A call takes 0.13 of etcd's CPU on the Xeon, and at most 0.22 on the EPYC (aim 0.5). The rates repeat because the search tries the same
steps. It takes about five minutes. Two earlier runs, on the Xeon among builds, gave 5.7 and 4.4 times.

## Growth

How streams are kept from costing more than they carry is in [journal/streams.md](streams.md). Past 26 subnets, makers also share out the
streams ([L7](../docs/design/streams.md)). With nothing but buys at a fixed pace, a node's round then costs 11% more among 76 subnets of 4 than among 8, where it cost 44% more.
Among 32 subnets of 13 it costs 8% more, where it cost 13%. [journal/many-subnets.md](many-subnets.md) has those runs, and what buys pay for it. The plot is older.

![CPU, messages and bytes for each call, against the number of subnets](../docs/images/growth.svg)

One run a point, at 120 calls/s for each subnet of 13. Rounds are paced at 300 ms so that 416 nodes fit one machine, and
at so light a load the rounds' fixed cost is nearly all there is. From 8 subnets to 32 a call's CPU rises by 8%, its
messages by 12% and its bytes by 53%. At 32 the machine was full: rounds ran a little slow with endorsements, and several
times slower with certificates, so those points are too low, the last by far. The orange line is the present design, and the other two are earlier ones.

    for n in 2 8 16 32; do
        cargo xtask onsale --subnets $n --scale $((2 * n))e-3 --pace-ms 300 --seconds 10 --out out/growth/NAME/$n
    done
    cargo xtask plot growth --out docs/images/growth.svg out/growth/*/*

### 988 nodes on one machine

On a 32-core Xeon VM that other work was using too. The nodes' disks were in memory.

| `tess up --subnets 76 --nodes 13 --rtt 30` | Measured | Aim |
|---|---|---|
| until all serve | 12 s | 2 minutes |
| idle, all nodes | 3.9 and 4.3 cores | 6 |
| idle, resident memory of a node | 31 MiB on average, 39 at most | 40 |
| threads and open files of an idle node | 5 and 31 | few |
| stopping | 1 s, no process left | |

At `3417ed9`, on the quiet machine, all served after 7 s, and idled at 3.3 cores and 36 MiB at most. A start that other work held to about 1.5 cores had 673 nodes serving after 3 minutes, and gave up. Links between subnets
are opened when first needed: 75 a node, and one or two more for each partner that has failed.

The on-sales ran later, at `3417ed9`, for 60 s, with the machine to themselves and on its real disk.

| `onsale --subnets 76 --scale 0.02` | Replicas' cores | hold p50, worst p99 | buy p50, worst p99 | Unanswered | Violations |
|---|---|---|---|---|---|
| no faults | 24.4 | 1.8 s, 6.5 s | 5.1 s, 11 s | 0 | 0 |
| `--faults chaos` | 23.6 | 2.2 s, 11 s | 6.6 s, 16 s | 0 | 0 |

A node has a fortieth of a core here, and rounds stretch to fit. Without faults each second's p99 for a hold stayed between 3 and 8 s
from start to end. With them, 3 of 2,038 catch-ups were late, the slowest at 16 s. No node held more than 94 MiB.

At `3982250`, on an EPYC, the run with `chaos` answered everything on 27.2 cores, with holds of 1.7 s and 5.9 s. **That misses the aim of 2 s.**

### 988 nodes on separate machines

**The one full-size attempt missed the first row.** Eight nodes to each 8-core EPYC VM, `--even`, 20 s, one run each.

| Subnets | Calls/s each | look | hold | buy | give | Yardsticks | Driver late | |
|---|---|---|---|---|---|---|---|---|
| 8 | 15,000 | 193 | **707** | **1,375** | **2,047** | 1.10 | 3 | before the lead was [learned](batches.md) |
| 8 | 12,000 | 113 | **539** | **1,089** | 1,606 | 1.14 | 3 | the same |
| 8 | 10,500 | 96 | 492 | 977 | 1,480 | 1.11 | 3 | the same |
| 16 | 8,400 | 103 | **520** | 997 | 1,491 | 1.25 | 5 | the same; again 518 and 1,000; a first learned lead 497 and **1,033** |
| 16 | 8,400 | 90 | 459 | 902 | 1,352 | 1.28 | 5 | |
| 8 | 12,750 | 144 | **502** | **1,065** | 1,599 | 1.10 | 2 | |
| 8 | 11,625 | 127 | 430 | 896 | 1,368 | 1.17 | 3 | the highest that met it |
| 76 | 9,300 | **2,093** | **2,460** | **2,980** | **3,442** | 1.36 | 1,473 | 80% of that |

The 76 subnets answered 707,000 calls and 1.4 million reads a second with no growing backlog, and all 42 million events passed the
checker. The 56 drivers were too few: they ran up to 9 s late, and the mean wait was 240 ms on the best and 1,717 on the worst. The
two hosts that we profiled were a third idle. But the median hold took 471 ms, so better drivers alone may not be enough.

### What would limit 10,000 nodes

That is 770 subnets. None of this has been measured.

- **A parcel from everyone in every round.** Once a subnet takes in fewer messages a round than there are subnets, each
  comes in a parcel of its own, with about a kilobyte of witness and signatures. L7 would then have each stream wait for many blocks. The remedy is to
  route through a grid: 28 rows of 28 give each subnet 54 streams, for a second crossing.
- **The maker's burst.** It sends all of a round's parcels to twelve peers while they wait to vote. With a grid the overhead
  in those bytes stays what it is now. Past that, each peer could be sent a coded share to pass on.
- **Connections.** 769 a node take about 8 MiB, and an opening surge makes all their handshakes at once. A grid bounds this too.
- **The network file.** Every node holds every key, and a change of any member must reach all. Subnets would have to publish
  their membership under their threshold keys.
- **Quotas** are counted towards each subnet, so the bound on a tenant's calls in flight grows with the network.
- **Liars.** Among 770 subnets, one with five liars is ten times as likely as among 76, and it can forge messages to all.
  Subnets would have to be larger, or drawn by lot.

## One subnet, in version 11

`onsale --subnets 1` with the quick profile and protocol version 11. Nodes and driver had priority on a 32-core EPYC VM that was also building, with a yardstick of 25 µs.
These are single short runs, and all but the first have a fiftieth of the launch's state in each cell.

| Options | Calls/s | look | hold | buy | Median hold | Nodes' cores |
|---|---|---|---|---|---|---|
| `--scale 0.5 --width 2 --seconds 12` | 30,000 | 41 | 297 | 298 | 168 | 6.5 |
| `--scale 1 --width 2 --cell-kib 1 --seconds 10` | 60,000 | 42 | 309 | 309 | 199 | 11.3 |
| `--nodes 4 --scale 2.5 --width 8 --cell-kib 1 --memory-mib 8192 --seconds 10` | 150,000 | 47 | 397 | 395 | 256 | 10.2 |
| the same, with another seed | 150,000 | 52 | **1,114** | 666 | 421 | 10.1 |
| and with a third | 150,000 | 56 | 419 | 396 | 308 | 10.2 |

These single runs have the standard state, on 13 separate EPYC VMs of 8 cores, with three more for the drivers. Their hosts withheld up to 47% of some machines' CPU, and the round trip was about 40 ms.
**The line One show is missed.** [The journal](one-show.md#on-13-separate-machines) has the causes and the earlier runs. No run broke a promise that the checker judges.

| Options | Calls/s | look | hold | buy | Median hold | Nodes' cores |
|---|---|---|---|---|---|---|
| `--scale 1 --seconds 30` | 60,000 | 120 | **512** | 513 | 289 | 23.4 |
| `--scale 1 --faults chaos` | 60,000 | 90 | 865 | 863 | 335 | 24.1 |
| `--scale 2.5 --hot-cell 30000 --seconds 30` | **92,000** of 150,000 | **some never** | **20,072** | **19,139** | 7,559 | 39.4 |

With chaos, two nodes took 21 and 22 s to serve after their last fault, where 10 are allowed. Each had yet to catch up from a wipe.

**Without AVX-512 IFMA, one machine did not carry `--scale 0.5`.** In three sales of 20 s at 65f96082, holds took 13.5, 8.3 and 9.0 s (250 ms). That VM's host also withheld 4 to 6 of its 32 cores.

## Execution alone, in version 11

`cargo bench --profile quick -p gatehouse-onsale --bench execution -- 1 5 80 1 4 WIDTH` routes, runs and hashes the launch's calls on one subnet: 40,000 cells in memory, and 4,700 calls a block.
These are three runs of 39d5f851 on a separate 32-core EPYC VM. The aims are 8 µs at width 1 and 2.5 at width 8, and **both are missed**. [The journal](waves.md) has the profile.

| [Width](../docs/design/gas.md#groups) | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| µs a call | 9.9, 12.0, 10.0 | 5.6, 8.1, 7.1 | 3.5, 5.0, 3.5 | 3.0, 3.5, 2.9 |
| µs of CPU a call | 10.0, 12.1, 10.1 | 10.2, 14.0, 12.4 | 11.1, 15.1, 11.1 | 13.9, 17.8, 15.3 |
| a block's gas for a call | 26,300 | 14,000 | 7,300 | 3,900 |

## One machine in version 12

A 32-core EPYC VM without IFMA, with the quick profile. The first row is of baea9a0a, with the seeds 94201 to 94203. The others are of [slightly earlier builds](a-holds-tail.md). **Each sale misses its aim.**

| Options | Calls/s | hold | buy | Aim: hold, buy |
|---|---|---|---|---|
| `--subnets 4 --scale 0.25 --seconds 20` | 15,000 | 224, 218, 210 | 488, 490, 459 | 200, 450 |
| that with `--faults chaos` | 15,000 | 313, 335 | 639, 682 | 300, 650 |
| `--scale 0.6` | 36,000 | 494; 1,506 | | 300 |
| `--scale 1` | 60,000 | 9,559 | 10,690 | 500, 1,000 |

## The launch in version 13

`onsale --scale 1` [on separate machines](../gatehouse/onsale/separate-machines.md): 60,000 calls and 120,000 reads a second for 60 s, with real signatures and synced disks. This is one run each of protocol version 13 (683cf296), with the quick profile.
The 104 nodes had 26 eight-core VMs with AVX-512 IFMA, whose network adds 2 ms or more to a round trip. In every run some VMs were denied a quarter to a half of their CPU. Every event was answered, and every catch-up was in time.

| Options | Drivers | look | hold | buy | give | Target: look, hold, buy | Nodes' cores |
|---|---|---|---|---|---|---|---|
| none | 8 | 63 | 288 | 606 | 906 | 250, 500, 1,000 | 43 |
| `--faults chaos` | 8 | 91 | 407 | 862 | 1,260 | 500, 1,000, 2,000 | 46 |
| `--bots` | 16 | 103 | 651 | 1,206 | 1,174 | 500, 1,000, 2,000 | 69 |
| `--buyers` | 48 | 243 | **504** | 813 | 999 | 250, 500, 1,000 | 47 |
| `--buyers --faults chaos` | 48 | **997** | **1,624** | 1,902 | 2,140 | 500, 1,000, 2,000 | 51 |

Version 17 (08157058) gave holds of 372 and buys of 804, and 881 and 1,898 with chaos, in one run each. The worst of its VMs was denied over half of its CPU.
A typical hold took 243 ms, where the trips and the wait for a block need 130. [The journal](where-the-time-goes.md) shows where the rest goes.

**The line Wait is missed:** it asks for holds of 200 and buys of 450, or 300 and 650 with faults.

In the first three rows the users share a few sockets. **With a connection for each buyer the target is missed,** and the gateways take 62 to 65 more cores. With chaos, the buyers of 45 drivers met it, with holds of 896 to 953.
The other three drivers were short of CPU. [The journal](the-launch.md) has the profiles, and worse runs on slower machines.

## One machine in version 13

Nodes and driver share a 32-core EPYC VM, with a yardstick of 36 to 62 µs. It lacks AVX-512 IFMA, so a signature takes 15 to 27 µs in a batch, and not 5. This is protocol version 13 (efe6604d), with the `quick` profile's settings and the seeds 61101 to 61103:

    cargo xtask --quick onsale OPTIONS --seed SEED --out DIR

**No sale meets its aim in all three runs.** The host withheld 3 to 11 cores from those marked †.

| Options | Calls/s offered | hold | buy | Aim: hold, buy | Version 9's hold, run in turn |
|---|---|---|---|---|---|
| `--subnets 4 --scale 0.25 --seconds 15` | 15,000 | 210, 341†, 217 | 463, 710†, 476 | 200, 450 | 470; 10,036†; 10,464† |
| that with `--faults chaos`, for 35 s | 15,000 | 376, 562†, 348 | 748; 1,119†; 638 | 300, 650 | 874; 8,485†; 23,054† |
| that with `--bots`, for 10 s | 15,000 | 2,057†; 2,206†; 354 | 3,497†; 3,755†; 693 | 1,000; 2,000 | 9,962; 14,722†; 11,352 |
| that with `--buyers`, for 10 s | 15,000 | ∞†; ∞†; 11,903 | ∞†; ∞†; 11,077 | 500; 1,000 | ∞; failed its checker†; ∞ |
| `--scale 0.6 --seconds 12` | 36,000 | 8,540†; 7,193†; 1,999 | 10,138†; 10,305†; 3,618 | 300 | |
| `--scale 1 --seconds 12` | 60,000 | 20,147†; 16,558†; 10,684 | 21,211†; 17,530†; 12,147 | 500; 1,000 | |

Undisturbed, the first sale's nodes use 14.0 cores, which is 61% of version 9's. `--scale 0.6` waits for the one disk, and `--scale 1` and `--buyers` fill the processors.
At `--subnets 2 --scale 0.1`, holds take 69% of the first version's time (3b8ebff), buys 85%, and the nodes 57% of its CPU. [The journal](version-13.md) has every run, and the profiles.

Version 17 (08157058) gives holds of 211, 210 and 218 in the first sale, and buys of 464, 464 and 478, with the seed 82120. With chaos, holds take 303, 293 and 287, and buys 621, 599 and 618. At `--scale 0.7 --cell-kib 10 --seconds 12`, holds take 2,689, 4,199 and 3,574, and buys 4,411, 5,747 and 4,949. [The journal](version-17.md) has version 16 beside it.

[Drills](earlier-drills.md#versions-13-to-17) have the other lines of the second target.

## One subnet in version 12

`onsale --subnets 1 --seconds 20` with the standard state, the quick profile and protocol version 12. Each of 13 nodes had an EPYC VM of 8 cores, and the drivers four more. The round trip came to 34 to 45 ms.
Every event was answered, and no promise was broken. **The line One show is missed,** because slower nodes' checkpoints run late. [The journal](one-show.md#version-12) has the builds and the other runs.

| Options | Calls/s offered | look | hold | Its aim | buy | Nodes' cores |
|---|---|---|---|---|---|---|
| `--scale 0.5` | 30,000 | 55, 43, 61 | **261**, 242, **286** | 250 | 261, 242, 286 | 12 |
| `--scale 1` | 60,000 | 54, 45, 53 | 318, 304, 327 | 500 | 316, 304, 327 | 23 |
| `--scale 2.5` | 150,000 | 160 | **2,441** | 500 | **1,726** | 54 |
| that with `--hot-cell 30000` | 150,000 | 133 | **1,789** | 500 | **1,601** | 53 |

`--scale 1 --faults chaos` was last run on [version 11](earlier-benchmarks.md#one-subnet-in-version-11): holds took 865 ms (1,000), and two catch-ups were late. **On one 32-core machine, none of these sales has met its aim with the standard state.**

## What the manual gave at 5b45ca46

### The launch, then

`onsale --scale 1` [on separate machines](../gatehouse/onsale/separate-machines.md): 60,000 calls and 120,000 reads a second for 60 s, with real signatures and synced disks. This is one run each of protocol version 17 (970b5084), with the quick profile.
The 104 nodes had 26 eight-core VMs, and the drivers 8. Their network adds 2 ms or more to a round trip, some had no AVX-512, and some were denied over a quarter of their CPU. The VMs of the day move these waits by 40%.

| Options | look | hold | buy | give | Target: look, hold, buy | Nodes' cores |
|---|---|---|---|---|---|---|
| none | 98 | 419 | 977 | 1,441 | 250, 500, 1,000 | 65 |
| `--faults chaos` | 106 | 541 | 1,205 | 1,748 | 500, 1,000, 2,000 | 68 |

Every event was answered. Two of chaos's 206 catch-ups were late. A typical hold took 231 ms, where the trips and the wait for a block need 98. [The journal](where-the-time-goes.md) shows where the rest goes.
**On these machines the line Wait is missed:** it asks for holds of 200 and buys of 450, or 300 and 650 with faults.

There the users share a few sockets. **With a connection for each buyer the target is missed.** [An eighth of the launch](gateway-workers.md), with `--buyers --gateway-hosts`, had looks of 445 and holds of 749 in one run.
Its gateways took 5.4 yardsticks an event, against an aim of 4. The whole launch last ran with buyers, and with bots, [on version 13](earlier-benchmarks.md#the-launch-in-version-13).

### On one machine, then

Nodes and driver share a quiet 32-core EPYC VM. It lacks AVX-512 IFMA, so a signature takes 15 to 27 µs in a batch, and not 5. This is protocol version 17:

    cargo xtask --quick onsale OPTIONS --seed SEED --out DIR

| Options | Calls/s offered | hold | buy | Aim: hold, buy |
|---|---|---|---|---|
| `--subnets 4 --scale 0.25 --seconds 12` | 15,000 | 181, 183, 182 | 441, 444, 443 | 200, 450 |
| that with `--faults chaos`, for 35 s | 15,000 | 285, **331**, 296 | **686**, **661**, 614 | 300, 650 |
| that with `--bots` | 15,000 | 436 | 925 | 1,000; 2,000 |
| `--scale 1 --cell-kib 5` | 60,000 | **8,773** | | 500; 1,000 |

The first row, with the seeds 91001 to 91003, and the third are [of a5714b15](hints.md). The others are [of d5387459](waits-still-missed.md). `--scale 1` fills the processors, so **the line Cost is missed.**

[Drills](earlier-drills.md#versions-13-to-17) have the other lines of the second target.

### State, links and distances, then

These ran [on separate machines](../gatehouse/onsale/separate-machines.md) at 683cf296, with the quick profile, for 40 to 90 s. Each subnet had 13 eight-core VMs and 7,500 calls a second, and some VMs lost 40% of their CPU to other tenants. For Europe and World, two subnets shared those VMs.
Each row is one run, with its worst site's waits, and misses in bold. Every event was answered. [The journal](together.md#version-13-the-answer) has the options, and what is left.

| Line | look | hold | buy | Aim: hold, buy | |
|---|---|---|---|---|---|
| State: 1.6 GB, and 128 MiB of cache | 198 | **3,317** | **3,562** | 500, 1,000 | **A restarted node was not seen to serve within 45 s** |
| Links | 121 | 307 | 308 | 500, 1,000 | |
| with four wiped nodes, twice | 121, 113 | 683, 584 | 683, 586 | 1,000, 2,000 | They served within 12 s. In the second run they used 73 to 78% of their links (aim: 70) |
| Europe | 132 | 498 | 841 | 500, 1,000 | **Another kind of call just missed** |
| with four sites down | 156 | 646 | 1,378 | 1,000, 2,000 | |
| World | 376 | 1,157 | **2,500** | 1,250, 2,500 | It just missed |
| with four sites down | 771 | **3,337** | **5,340** | 2,500, 5,000 | |
| State, Links and World together: three subnets, 0.5 GB and 42 MiB | **1,400** | **24,062** | **26,685** | 1,250, 2,500 | A hold's median was 2,998 |

A wiped node of four copied 10 GB of cold rows, and served after 137 s. It used **68%** of its 1 Gbit/s (70). In that run's worst window, holds took **4,215** ms at only 120 calls a second.

**The line State is missed on version 17 too.** On [aged stores with a disk each](cold-returns.md), 13 nodes had holds of 22 s. One cold node with 1.6 GB and 128 MiB of cache gave holds of 295, 463 and 412 over 125 s, where version 16 gave 3,871 to 4,828. [The journal](version-17.md#a-cold-node-into-its-cleaning) has the command.

### One subnet, then

**The line One show is missed.** Offered 150,000 calls a second, one subnet of version 17 answered 87,000 to 106,000 in four runs, and holds took 9 to 15 s. Each node had a VM of 8 cores, and several of those lost 20 to 60% of their CPU.
[The journal](one-show.md) has the runs. Version 12 [had holds of about 2 s](earlier-benchmarks.md#one-subnet-in-version-12) at that load, on other machines. The two have not run in turn.

### A tenant's tools, then

Three runs of 67449c7a, with the quick profile, on 13 nodes at a 30 ms round trip. They had priority on a 32-core machine at a load average of 95 to 130.
They predate version 14, in which an export waits 4 s longer, an import is read back, the bridge syncs twice for a commit, and a join takes two calls.
The commands are `drill lots --scenario rates`, and in `crates/tess/benches`, `bridge.sh TESS 5` and `tenant.sh TESS ROWS`.

| | Small | Ten times that | Aim |
|---|---|---|---|
| **10,000 cells,** each created by a signed call, a second | 14,052; 14,027; 16,449 | 17,058; 18,744; 17,722 | 10,000 |
| deleted | 15,097; 15,971; 15,480 | 19,630; 18,155; 18,534 | |
| **400 connections** to one bridge, calls a second to one cell | 2,080; 2,005; 2,186 | 8,405; 8,622; 8,378 | 5,000 |
| with idempotency keys | 1,831; 1,745; 1,703 | 6,771; 7,068; 7,390 | 5,000 |
| reads | | 15,365; 14,390; 17,400 | |
| **100,000 rows,** or 10 MB: `tess export`, in MB/s, at its slowest of three | 17, 17, 17 | 63, 61, 64 | 50 |
| `tess import`, in MB/s | 5.0, 5.0, 5.3 | 12.4, 10.5, 11.1 | |
| `tess deploy` gives each row a field, under 1,000 calls a second, in s | 2.6, 2.7, 2.8 | 18.8, 19.0, 18.9 | |
| those calls' longest wait, in ms | 238, 277, 384 | 308, 326, 318 | |

**The small sizes of the bridge and the export are below their aims.** A connection waits about 200 ms for each answer, so 5,000 calls with keys take about 2,000 connections, and an export takes 0.3 s to begin.
Nodes admit at most 16 MB of calls a second, which bounds an import. `tess usage`, `top` and `trace` take about 0.2 s at either size.

`npx tsx gatehouse/box-office/drill/rates.ts TESS BUYERS` times [Gatehouse's box office](../gatehouse/box-office/README.md), with the quick profile: four nodes at a 30 ms round trip, and the mock provider. Each size was run once, on a busy machine.
Each buyer takes two tickets. The buyers verify no answers, and the report checks the result. The table is of an earlier version: [version 17](waiting-room.md) reaches 3,600 to 4,000 joins and 2,400 charged orders a second, on a shared machine.

| | 2,000 buyers | 20,000 |
|---|---|---|
| join, a second | 580 | 856 |
| get a pass, a second | 2,325 | 2,392 |
| order and are charged, a second | 1,028 | 1,399 |
| tickets refunded by `cancel`, a second | 1,406 | 2,868 |
| `report`, in s | 1.7 | 6.5 |

### Against etcd, then

These are two runs of efe6604d, on [one 32-core machine](earlier-benchmarks.md#one-machine-in-version-13). The first was stopped before its last step, so the subnet's rate may be up to 19% higher. The host withheld CPU around the second.

| | Calls/s | p99 | µs of CPU for a call, on each node |
|---|---|---|---|
| etcd | 9,513; 7,335 | 426, 248 | 120, 153 |
| one subnet | 45,254; 34,895 | 380, 317 | 23.5, 30.1 |
| ratio | **4.8, 4.8** | | 0.20, 0.20 |
