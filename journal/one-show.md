# What stopped one subnet

**Current.**

Version 10 had holds of 14 to 19 s in `onsale --subnets 1 --scale 0.5`, with a quarter of the cores idle. 9ec18d6 had carried that load within 500 ms.
Unless it says otherwise, each figure is one run on a 32-core EPYC VM that also ran builds, and a wait is a hold's p99 in the worst window.

## It was the price of the disk

We expected a saturated thread, and there was none: the busiest ran for 44% of the time.

| 74b76720, `--scale 0.5` | Median | p99 | Longest |
|---|---|---|---|
| 13 nodes | 4,365 | 6,450 | 18,877 |
| 13 nodes, `--cell-kib 4` | 229 | **380** | 474 |
| 4 nodes | 239 | 1,352 | 5,131 |

The world stores just over 1 GiB, which is the tenant's share of the default memory (rule G10). The list of warm nodes begins only when a tenant passes its share,
so nearly all of a state that was wholly in memory was priced as cold. In the sale on four nodes:

| Second | 1 | 2 | 3 | 4 | 8 |
|---|---|---|---|---|---|
| Gas for a message | 120,000 | 51,000 | 32,000 | 26,000 | 19,000 |
| Calls answered | 10,800 | 30,700 | 35,500 | 33,200 | 29,900 |

[Bug 350](bugs/bug-350-a-lottery-of-retries.md) then turned that backlog into long waits.

The target lets a subnet's stated size differ between its lines, and nobody would put 5 GB of hot state on nodes that state 2 GiB. So `onsale` now states what the world needs, if the machine has it, and
reports that. `--memory-mib 2048` gives the old sale.

## Laying out the world

Cells were created 256 at a time, so a round trip through the subnet limited them to about 1,100 a second. With 1,024 under way it is 1,700.
Loading the ballast by calls, which a wide subnet runs side by side, was not built: four nodes must write 20 GB to one disk for the largest world in any case.

## The next caps

With parallel execution, [admission itself](bugs/bug-351-slow-blocks-taken-for-a-queue.md) was the cap, at 55,000 calls a second. After that fix four nodes answered 76,000 to 90,000 on a machine with a load average
of 80, and execution ran for 70 to 85% of the time.

| Limit | With the width |
|---|---|
| One check of 256 clients' calls at a time | Up to 1,024. Checks side by side would put a client's calls out of order |
| 4 million counters of clients' recent calls | Up to 32 million. By arithmetic a typical one would have stood near 3 at 150,000 calls a second, and at 5 a person counts as a bot |
| V3 counted a pass's 112 bytes when it admitted a call, but not when it measured one | Counted in neither. By arithmetic that stopped a limited subnet at 115,000 |
| The index of outcomes | Unchanged. It took 0.4% of all CPU at 85,000 calls a second |
| 64 KiB for each author without acknowledgements | Unchanged. We let one liar of four have what four of 13 have together, and an existing test showed that as a liar's gain |
| 9,600 calls and 2 MiB in a block | Unchanged |

**Why blocks did not grow.** A lying maker can name old honest batches, so a larger block is a gain for it under any rule about authors. And little is to be had. Two rounds must last as long as a block's finalization
and execution, or about 75 ms and 9,600 times a call's cost. Full blocks then carry 150,000 calls a second if a call takes under 5.5 µs, and no size of block does if it takes over 6.6.
Blocks of twice the size gave a p99 of 770 in the last sale below, against 595, in one run each. But with a load average of 55, the same sale had full blocks and 100,000 calls a second, while execution ran for three quarters of the time.

## Against version 10

74b76720 and 33fec028 ran in turn on a separate, quiet 32-core EPYC VM, with the quick profile, for 10 s each on the seeds 91501 to 91503. The second also has the other changes of version 11 up to then.
**That machine has no AVX-512 IFMA,** so a signature took 35 µs in a batch, and not 5. Every hold was answered, and no promise was broken.

| Sale | | 74b76720 | 33fec028 | Goal |
|---|---|---|---|---|
| `--subnets 4 --scale 0.25 --bots` | hold | 7,690; 6,781; 3,091 | 1,194; 1,539; 1,546 | 1,000 |
| | buy | 6,918; 6,861; 3,612 | 2,206; 2,591; 2,610 | 2,000 |
| | longest hold | 11,188; 11,001; 7,940 | 1,490; 2,001; 2,434 | |
| | nodes' cores | 26.2, 25.5, 25.4 | 22.9, 23.3, 23.2 | |
| `--subnets 1 --scale 0.5` | hold | 8,148; 6,338; 5,919 | 1,188; 5,631; 6,221 | 250 |
| | hold, in the first second | 7,603; 5,626; 5,130 | 417, 417, 437 | |
| | driver's cores | 3.3, 3.3, 3.2 | 2.7, 2.8, 3.0 | |
| | laying out, s | 21, 22, 21 | 12, 12, 12 | |
| `--subnets 1 --scale 1 --width 2 --cell-kib 1` | hold | not run | 12,292 | 500 |
| `--subnets 1 --nodes 4 --scale 2.5 --width 8 --cell-kib 1` | hold | not run | 15,657 | 500 |

**`--scale 0.5` now opens well, and then stalls,** from its fourth to eighth second on. In the two worst runs the nodes used only 14 and 15 cores. We suspect 13 checkpoints of 1 GB on one disk, but took no profile.

## 150,000 calls a second

The last sale of that table also ran on the first machine, which has IFMA, ahead of its other work. It has a fiftieth of the standard state, and lasts 10 s. The build is c6d0af14.

| Seed | Look | Hold: median, p99 (500) | Buy (1,000) | Cores: nodes, driver |
|---|---|---|---|---|
| 1 | 57 | 317; 595 | 494 | 9.9, 5.6 |
| 91504 | 44 | 248; 333 | 332 | 10.0, 5.7 |
| 91505 | 95 | 1,047; 2,281 | 2,182 | 8.6, 5.5 |

## On 13 separate machines

**The question.** Do 13 machines, with one node each, carry 150,000 calls a second and twice as many reads, on the standard state, and also with 30,000 of those calls on one cell?
One machine cannot say. Four nodes and the driver take 16 of its 32 cores for that load. Thirteen would need about 40, and 13 copies of 6 GB of state.
The smallest cluster that can is 13 hosts of 8 cores, which is the width, and three drivers of 8.

**The answer is no, on the machines that we had: they carried about 100,000 calls a second, beside all 300,000 reads.** They were EPYC VMs with IFMA, whose traffic went through tunnels that took about a core of each.
Their hosts withheld up to 45% of some machines' CPU, and the round trip came to 38 to 63 ms. Each row is one sale of 30 s with `--subnets 1 --scale 2.5`, and its figures are over 10 s of that. The last two rows had the same machines.

| Build and load | Calls/s | Round, ms | Executing, % of the time | CPU withheld, % | Hold: median, worst p99 |
|---|---|---|---|---|---|
| cd366b64 | 99,000 | 95 | 42 to 94; median 55 | 1 to 30 | not fetched |
| a window of 4, `--hot-cell 30000` | 62,000 | 120 | 37 to 100; 76 | 3 to 45 | 19.6 s; a tenth unanswered |
| and a cheaper section | 92,000 | 92 | 46 to 100; 70 | 1 to 42 | 7.6 s, 20.1 s; 116,645 reads unanswered |
| and idle loops on every core | 101,000 | 86 | 66 to 97; 80 | 4 to 7 | 7.3 s, 20.5 s |

The last three records passed the checker. We gave the first cluster back before its check had ended.

**The first cap was the pipeline.** Blocks were full, with 9,300 calls and 2 MB, while half of the cores idled. Rule M4 made two rounds last as long as one block's finalization and execution.

| Option | Verdict |
|---|---|
| Larger blocks in a wide subnet | Not built. Rounds would stay near 92 ms, and a liar would gain, as above. |
| A window of 4 in every subnet | Not built. Where gas is what fills blocks, it would queue two more in front of execution. |
| **A window of 4 in a wide subnet, while blocks use at most half of their gas** | Chosen. **Its gain is by arithmetic only,** since the later runs had other machines and the hot cell, and met the next cap first. |

**The next cap is execution's wall time.** The median node took 5.6 µs a call without the hot cell and 7.5 with it, where the benchmark takes 3 and the load allows 6.6. The pool's threads ran for under a fifth of each second,
and the state's thread for half. About a third of that half went to encoding checkpoints, between blocks. A wave also ends only with its slowest thread, and on eight cores those compete with four cores of other work.

- **A wrong guess.** Little CPU was withheld under a steady load, so we blamed the waking of halted cores at each wave. Loops of the lowest priority kept them awake in the last row, and execution was no quicker.
- **The hot cell** is on the critical path: a call counted for 7,400 of a block's gas with it, and 4,000 without. Every message walked all of the section's holds to drop the lapsed ones, though most change nothing.
  Doing that only before a write brought it to 6,000.
- **Next:** encode checkpoints on another thread, and try hosts with more cores than the width.

The last machines did carry the launch itself, at width 4. [The manual](earlier-benchmarks.md#one-subnet-then) has those runs. Laying out 100,000 cells of 50 KiB took 50 to 75 s, which was left as it is.

## Half the launch on one machine, again

At 65f96082, with the fix for checkpoints, width 2 and the window of 4, `--scale 0.5 --seconds 20` had holds of 13,453, 8,251 and 9,000 ms. That is worse than 33fec028 above, but on another machine and for twice as long.
It had no IFMA, and its host withheld 4 to 6 cores. The nodes used only 14 or 15. We took no profile and ran no older build beside it, so a regression, from the wider window for one, is not ruled out.

## Version 12

**The question.** Do 13 machines carry 150,000 calls a second now that checkpoints are off the executing thread, and each block is reported as it ends? And do half the launch and the whole meet their limits with cores to spare?
One machine cannot say. With the hot cell the driver takes 12 to 13.5 of its 32 cores, and four nodes want about 21, so it is full at 90,000 to 110,000 calls a second.

**They carry the rate, but miss the wait.** The hosts were 13 EPYC VMs of 8 cores with IFMA, beside four drivers. The round trip came to 40 to 45 ms under load. Each row is one sale of 20 s at `--scale 2.5`, with the standard state and a seed of its own.
All passed the checker, and every event was answered. The first row's hosts withheld more CPU than the others': up to 26%, against 13%.

| Build | Hot cell | Calls/s | Blocks/s | Executing, median node | Hold: median, worst p99 (500) | Look (250) |
|---|---|---|---|---|---|---|
| da50b928 | yes | 125,000 | 14.0 | 63% | 2,198; 5,897 | 2,018 |
| larger blocks (b0daf1de) | yes | 146,000 | 12.3 | 69% | 668; 2,788 | 853 |
| the same | no | 137,000 | 12.6 | 70% | 550; 3,666 | 1,677 |
| and the allocator keeps large blocks | yes | all | 14.3 | 66% | 393; 1,789 | 133 |
| the same | no | 142,000 | 12.9 | 69% on one | 569; 2,441 | 160 |

The rates follow from the bytes finalized. Of the 150,000, about 147,000 are new calls. The last two rows set the allocator through its environment.

**Reporting each block.** The state's worker reported only when it had run all the blocks that it had taken, which may be four. Payloads wait for that report, so execution and consensus took turns. We found this by reading, and did not measure its gain by itself.

**The window of 4 has still shown no gain.** In one pair of 6 s sales on a quiet machine, with `--nodes 4 --scale 1 --cell-kib 1 --users 400000`, holds took 383 ms with it and 292 with a window of 2.
Blocks were not full there, and it ran first, on untouched memory. It stays for full blocks, by the arithmetic above, but may cost at lighter loads.

**Larger blocks.** In the first row every block was full, and a round took 71 ms. We had refused larger ones because a lying maker could fill them with old batches.

| Option | Verdict |
|---|---|
| Larger blocks whenever the width is 8 | Not built. A liar would gain in a subnet that is idle. |
| **3 MiB, only while executed blocks have many outcomes** | Chosen. An old batch has no outcome. Under such a load a liar can still fill its own block, with half as much again as before. |
| 4 MiB | Not built. Authors may seal only 3 MiB in a round. |

Nodes may differ about the limit for a few heights, so makers keep well inside what voters accept. A second reader found that a restarted node called such a block invalid before any vote had come, and so failed it for the round. It now waits for f + 1 votes.
No simulated story reaches this load, and the only tests are three of the pool.

**The cap now is the checkpoint's thread.** One is due every 1.8 to 2.3 s, so that a restart keeps its promise, and takes 1.4 to 2 s of one core. A node on a slower machine is late in every cycle, is slowed for it, and trails by five blocks.
Its clients make the p99. Once more than four nodes trail, the subnet slows too. The sale without the hot cell had a mean wait of 250 ms for ten seconds before that happened.
A third of that thread was page faults in a profile on one machine, since mimalloc gave each part's buffers back at once. With them kept the waits were better in both pairs, but the thread's CPU on these hosts did not fall, so **that gain is not established**.
Encoding on several threads is the next step. A longer interval would break the promise about restarts.

**With cores to spare,** on the same machines. The third run of each had the last build.

| | Hold: worst p99 | Median | Nodes' cores |
|---|---|---|---|
| `--scale 1` (500) | 318, 304, 327 | 210, 207, 218 | 23.2, 23.4, 23.8 |
| `--scale 0.5` (250), at a round trip of 34 ms | **261**, 242, **286** | 193, 188, 194 | 12.3, 12.2, 12.1 |

The run with chaos never began, since we had not copied the program that lies.

**On one machine,** no sale met its limit. All but the last had [a thread that wasted CPU](call-cost.md#a-mistake-touching-memory-ahead-of-the-heap).

| Sale | Machine | Hold | Cores: nodes, driver |
|---|---|---|---|
| `--scale 0.5` | quiet, without IFMA | 363 | 20.8, 2.9 |
| `--scale 1` | the same | 5,907 | 21.4, 6.6 |
| `--nodes 4 --scale 2.5 --hot-cell 30000` | the same | 6,094 | 15.2, 11.9 |
| that, with `--cell-kib 25` | with IFMA; a third of its CPU went to compacting memory | 18,727 | |
| that, with `--cell-kib 8` | the same, beside a drill of 5 cores | about 90,000 calls/s; cut short and not checked | 15, 13.5 |

## Version 13

**Nothing was done about the cap.** Checkpoints are written as in version 12.

**The question.** Do 13 nodes on separate machines carry 150,000 calls a second within the first row, with and without the hot cell? And do half the launch, the whole, and the whole with chaos meet their limits there?
One machine cannot say, for version 12's reason. The smallest cluster that can is again 13 hosts of 8 cores and four drivers.

**A profile that failed.** One node of 57905c5c played `--nodes 1 --scale 2.5 --cell-kib 10 --seconds 12` on a busy machine. A lone node also takes all 300,000 reads a second and checks every signature, so its API's thread and its verifier were the busiest,
and 798,675 events went unanswered. No promise was broken, but it says nothing about checkpoints. One node is no stand-in for this sale.

**Why a late checkpoint costs so much.** This is from reading the code, with version 12's figures. None of the remedies was built or measured.

| Cause | By calculation | Remedy |
|---|---|---|
| `flow.checkpoint` goes from full speed to 225 million gas a second in one step | A block that took 46 ms is followed by a rest of up to 310. The node trails by five rounds, or 350 ms, on top of a wait of 250. So any lateness at all misses 500 | Slow it in proportion to the replay's excess |
| `Checkpoint::write` encodes a part, then writes and syncs it 2 MiB at a time, and then waits for the state's thread, which may be in a block | A part of 32 MiB waits for 16 syncs and up to one block, while nothing is encoded | Write and sync on a second thread, while the first encodes. The format stays |
| The checkpoint's thread has a niceness of 5 | It gets a third of the usual share of a contended core, and eight threads run cells on eight cores | The usual priority in a wide subnet |
| One thread packs every bucket | 1.4 to 2 s of a core, in an interval of 1.8 to 2.3 | Pack leaves on several threads. A leaf's record does not depend on its place, so the format stays |

The smaller write buffer cannot matter here: any budget of 768 MiB or more has the full 192.
The simulator still runs without a write buffer, and has no story with blocks of 3 MiB.

## The hot seat map

It was left at its size. A page has about 200 parties of 26 bytes, and 16 of those name the holder, which a look must show. These options were reckoned, and none was built.

| Option | Page | Why not |
|---|---|---|
| A table of expiries | 73% | It gains only where many holds share a block, and is a second format for every reader. |
| Five bytes of the holder, and the whole in a second value | 32% | Anyone could appear on the map as anyone else. Each hold, sale and release would write twice, for about 15% more gas a call. |
| One bit a seat | 1% | It does not say who holds a seat. The box office, which need not, already has this. |

## Laying out, again

It takes 45 s for 100,000 cells, and is bound by the gas of the manager, which runs serially. Loading by calls would about halve that, for the same CPU. It was not built.

## Version 17

**The question.** Checkpoints are now encoded on four threads. What caps 13 machines at 150,000 calls a second, with and without the hot cell?
One machine cannot say: four nodes and the driver on 32 shared cores carried 103,000, and their threads queued for a processor for longer than they ran. The smallest cluster that can is 13 hosts of 8 cores, and six drivers.

**They carried 87,000 to 106,000 calls a second, and missed every wait.** Each row is one sale of 20 s at `--scale 2.5`, with the standard state. The last two had other, older machines than the first two.

| Build | Hot cell | Calls/s | Round, ms | Hold: median, worst p99 (500) | Hosts with a fifth or more of their CPU withheld |
|---|---|---|---|---|---|
| 5a30bc25 | yes | 106,000 | 72 | 3,902; 9,020 | 3 to 6 |
| the same | no | 95,000 | 80 | 5,454; 11,604 | 5 to 7 |
| 439c2099, with a shorter time slice for cells on every second host | no | 87,000 | 78 | 14,668 at worst | 3 or 4 |
| and two groups for each core | no | 88,000 | 79 | 14,211 at worst | 3 or 4 |

- **Checkpoints are no longer the cap.** They took a fifth to a quarter of a core, and 36 to 47% of that was the kernel's zeroing of new pages.
- **The cap is execution's wall time on the ninth quickest host.** A message took 2.5 µs on a host that had its CPU, which would allow 240,000 calls a second. With a fifth to 60% withheld it took 4 to 15, and older processors took 3 to 7 with none withheld. The load allows 4.
  A block waits about ten times for the slowest of eight threads, so withheld CPU costs more than its share.
- **That is not the only cap.** While only three hosts were slow, the rate was about 112,000, and blocks had 8,500 to 11,000 of their 14,400 calls. Admission's window must have held the rest back, which we infer and did not measure.
- **Clients stay with a node that trails by seconds,** so even reads had a p99 of 2 s.
- Freeing a pin held up a block by 40 to 105 ms every 5 s ([bug 3301](bugs/bug-3301-freeing-a-pin-held-up-a-block.md)). The later sales still had such blocks, at these and other times, so **its fix has shown no gain in a sale.**

| Tried | Result |
|---|---|
| A time slice of 1.4 ms for the threads that run cells (374429ab) | They queued for 0.46 to 0.79 of their running time, and the other hosts' for 0.43 to 0.85. Not kept |
| Two groups for each core (the same commit) | The same rate, for 6% more CPU. Not kept |
| Threads take shares of hashing and freeing as they become free | Kept. It was measured only with the slabs and bug 3301's fix, below |

Four nodes on a quiet 32-core machine played that load with a tenth of the reads and a fifth of the state, three times each in turn. 789ff8ac answered 111,000, 122,000 and 115,000 calls a second. With those three changes it was 121,000, 85,000 and 135,000, the second while 15% of the CPU was withheld.
A block's p99 was 125 to 139 ms before, and 116 to 159 after. So no gain is shown.

**What stands in the way.** A wide block takes about 14 µs of CPU a call, but gets only 2.3 to 3 cores' worth at a time. The trie has over half of it, in cache misses, and no function has an eighth. The next steps are to hash a block beside the next one's first wave,
to stop giving calls to a node that trails, and to play the line on hosts whose CPU is their own.

## The window against no window

**The question.** Did version 17 regress, and is admission's window the cap? One machine cannot say, for the reasons above. The cluster was again 13 hosts of 8 cores and six drivers.
6cabad3f has a switch for each change, and logs with each block why calls were held back. Each row is one sale of 20 s at `--scale 2.5 --hot-cell 30000`, in the order in which they ran. The two groups had different machines and seeds. Every event was answered, and every record passed.

| Build | Calls/s | Hold: median, worst p99 (500) | CPU withheld: mean, worst host |
|---|---|---|---|
| [bug 3580](bugs/bug-3580-the-window-took-waits-for-a-queue.md) fixed | 116,000 | 3,164; 8,141 | 16%, 46% |
| as version 17 | 102,000 | 4,257; 10,359 | 21%, 61% |
| fixed, and no window at all | 117,000 | 2,541; 6,928 | 16%, 46% |
| | | | |
| version 16 (37eb8d4c) | 123,000 | 1,931; 6,141 | not logged |
| as version 17 | 87,000 | 6,436; 13,656 | 23%, 53% |
| fixed | 135,000 | 925; 6,742 | 10%, 49% |

**Version 17 probably did regress, and the fix brings it back to about version 16.** The rates do not prove that, since the hosts withheld more CPU in both of version 17's sales. The counts say more.
In the first of those, the nine nodes that served ran cells for half to two thirds of the time, and the window still cut four of their seals in five short. A batch of that size waits a round for acknowledgements, which the window took for a queue.
**The line is still missed by far,** and version 12's holds of 2 s were not matched by any build here, version 16 included.

- **A wrong guess.** The round trip was not inflated: it stayed at 40 to 58 ms.
- **Calls hardly queue at a node that trails far.** It stops serving, and the worst took under 1% of the calls. The others must then seal its part, which their limit for a round did not allow.
- The two fixes were not run apart.
- In the last sale one driver's reads took up to 25 s, and were slow from the start. Its holds took 8.8 s. The other five had 0.4 to 0.6 s and 3.8 to 4.0. We do not know why. [One driver of eight](where-the-time-goes.md#what-follows) once did the like.

**What stands in the way.**

1. **Execution on the ninth quickest host.** Without any window, the subnet carried all its calls for two seconds. Then five or more nodes ran cells for over 80% of the time, and rounds fell from 15 a second to between 7 and 10. Play the line on hosts whose CPU is their own.
2. **The window still follows a rise slowly.** With the fix it cut most seals short from the first second on, by its pace more than twice as often as by its size. That pace is only 1.15 to 1.2 times the measured rate, and what a long round leaves unused is lost.
   So a backlog begins before execution is full. Try saving the pace's credit while batches are large. For all batches, [that let large calls come in bursts](one-window.md#what-failed-on-the-way).
3. **The round of acknowledgements** is 65 to 90 ms of every call's wait at this load.
