# A gateway with worker processes

**Current.**

## The problem

[Threads](gateway-threads.md) made one busy gateway cheap, but a process on our machines may open 20,000 files. So the launch still needed over 100 processes, each a whole gateway with its own cache, pool and check of
signatures, behind a pair of upstream ones. That fleet took 10.1 yardsticks an event where one gateway took 5.8, and the line Buyers allows 4. The line had also never been run as it is stated: each driver ran its own buyers' gateways.

## The design

What needs many processes is only the sockets. A connection thread already talked to the main thread in batches of plain data, so it can as well be a process. When `connections` is more than one process has files for, the gateway
starts its threads as *workers*. It still accepts every dial, chooses the thread by address, and passes the socket on. The limits, the cache, the feeds, the signatures and the pool exist once for a machine. Each process stays within the limit.

| Option | Why not |
|---|---|
| Make the two tiers cheaper: one socket for all subnets, and one check of signatures | By the measured costs of a read and a call, two passes through a gateway come to 4.8 yardsticks an event at best. Each request also waits for four more bursts |
| Let `trusted` mean a plain relay to the upstream gateway | It would lose the fail-over between the two, which operators were promised |
| Workers accept from one shared listener | The kernel would spread one address over all of them, and the first to wake takes a whole burst of dials |
| Start a worker again if it dies | Its sessions would need ending one by one. Threads share their fate, and a gateway may be killed at any time, so the gateway exited. That was [later reversed](bugs/bug-3540-one-worker-took-its-gateway-with-it.md) |
| Workers by default, whenever the limit is under 20,000 a core | Every test and `tess up` on a large machine would start a process for each core |

These were reasoned about, and not built. `[upstream]` works as before.

A header of the PROXY protocol used to be read on a connection thread, which then sent the socket on to its client's thread. It is now read before a thread is chosen, so no socket has to move twice.

## What each change gains

The first table is `onsale --buyers --scale 0.0625 --subnets 8 --nodes 1 --cell-kib 1 --seconds 30 --gateway-cores 8`, which is a sixteenth of the launch, once each on a quiet 32-core VM (c81ebdf5). 31% of its events are a buyer's first, against the launch's 18%.

| | Cores | Yardsticks an event | Median look | Dials |
|---|---|---|---|---|
| `--gateways 10`, and two upstream ones | 3.3 | 7.6 | 84 | 106,723 |
| `--gateways 1`, with 11 workers | 2.3 | **5.7** | 54 | 102,796 |

**The table of files.** In both of those runs the first seconds' looks took over 300 ms, with cores to spare. The kernel doubles a process's table of files as it fills, and in a process with threads each doubling waits for an RCU grace period. A loop of `fcntl` measured 17 to 36 ms
for each, from 256 files up. A cold sale passes through several in its first second, in the gateways and in the driver's players. Both now grow the table at their start.

**The first handshake.** aws-lc seeds its generator at its first use. A worker's first handshake took 75 and 89 ms, and its next three 6 to 14. Workers are filled in turn, so each held up its first dials in the first second of a sale. Gateways and players now seed it at their start, and the first handshake took 9 and 5 ms.

**One replica for a burst's reads.** A gateway spread its fetches over f + 1 replicas one by one, so few shared a frame. With one subnet of 13 and 2,700 events a second, it sent 746 frames a second and received 519. It now sends 634 and receives 255. The CPU that this saves was within the noise.

**One worker for each core takes newcomers.** Otherwise a gateway with ten workers on one core would admit 640 handshakes at once. This was reasoned, and not measured by itself.

### Tried or reasoned, and not kept

| Idea | Result |
|---|---|
| Turn quick acknowledgements off on the listener, as HAProxy does | Measured: a visit's 11 packets become 10, and only behind the PROXY protocol |
| Check several subnets' certificates in one pairing | Reasoned. About two come in a burst, and they would share only the final exponentiation. That is a quarter of 7 µs an event, for a wait of another burst |
| Pass proofs on first, and check them in batches later | Reasoned. One lying replica would make buyers leave an honest gateway |
| Answer cached reads on the connection's thread | Reasoned. The main thread is 9 µs of a read's 58, and a cache for each worker would hit less often |
| Read the thread's CPU clock once a round, and not twice a turn | The profile of a full gateway gives it 2.5% of the workers' time. The fair queue has another 5 to 8% there |

### Beside nginx

Debian's nginx 1.22 on OpenSSL 3.0, and a gateway with one thread, each had one core of a busy machine at the same time. Each got 3,000 TLS connections with X25519 and P-256, and then ten cached `GET`s on each.

| µs, three runs | A connection | A cached read over HTTP |
|---|---|---|
| gateway | 535, 453, 447 | 41, 36, 41 |
| nginx | 2,889, 2,666, 3,013 | 28, 34, 37 |

That nginx is unusually slow at handshakes, and we did not find out why. An earlier comparison, with nginx 1.31, gave 922 against our 459.

## Rush, and the other drills

Each row is one run, and none was void. The shared machine's rate for one core moved between 2,900 and 6,700 events a second within a run, so its column for the worst 5 s says little.

| | Machine | Best rate | Worst 5 s (90%) | Connected buyers (100%) | All served (110 s) |
|---|---|---|---|---|---|
| two tiers, c81ebdf5 | quiet | 6,035 | **81%** | **241%** | **112 s** |
| workers | shared, and we profiled it in its worst seconds | 4,361 | **75%** | 33% | 89 s |
| workers, 57a3376b | shared, beside `hostile` | 4,016 | **87%** | 26% | 85 s |

We take the cause of the two tiers' waits to be that an upstream gateway gets the core no oftener than any of the 16 that shake hands. With workers the thread that accepts is the one that answers, so it cannot admit more than it serves.

The best rates above are of different machines and hours. Four ramps in turn on the same four cores, whose players were short of CPU, gave 6,138 and 6,109 with two tiers, and 5,512 and 5,763 with workers. Their last 15 s averaged 4,970 to 5,110 in all four.
So on one full core workers are up to a tenth dearer, perhaps because a long queue makes large batches.

`hostile` and `browsers` passed with 57a3376b, on 16 cores each of the shared machine. Their gateways have threads. `watchers` and `storms` were not run in full.

## What stands in the way

One gateway with 24 workers on 8 cores carried an eighth of the launch for 60 s, on eight subnets of four, for **4.2 yardsticks an event** (the aim is 4). That was on the shared machine, which was short of memory. It fell behind in the first seconds, and looks took 12 s.
A run of only the first 4 s, twelve minutes later, kept up with looks of 352 ms. Page faults were 7% of the first run's profile and under 1% of the second's, so we suspect them. This is the first run's profile at 30 s, in µs an event, with a yardstick of 34.

| | Workers | Main thread | Pool |
|---|---|---|---|
| the kernel's sockets | 24, and 10 of the receiver's work, which loopback bills to the sender | 5 | 3 |
| TLS | 19 | | |
| signatures and pairings | | 3 | 7 |
| page faults | 6 | 3 | 1 |
| tasks, the allocator and our own code | 34 | 12 | 8 |

No function of ours has over 1.5 µs. `gateway-costs` gave 9.7 yardsticks for a connection, **1.45 for a read and 3.55 for a call** on the quiet machine, and 9.8, 1.8 and 4.3 under a profiler on the shared one. Both had workers by mistake, and came before the shared frames.
In a phase of calls alone, pairings were 26 µs of a call and its signature 11. With two passes through a client's socket that is already about the whole aim of 2 yardsticks, so the aim needs a gateway that does not check every certificate, or a busier one.

## A question for separate machines

Does the line Buyers hold as it is stated: gateways on machines of their own, which every buyer knows, calm and with `chaos` while a quarter of them run at a quarter of their speed?

One machine cannot say. A buyer's connection costs the driver more than the gateway, and loopback bills a packet's arrival to its sender. We ask first with an eighth of the launch on 12 machines, and then with all of it.

A driver has one address, so it names each buyer in a header of the PROXY protocol, as a balancer would. That costs the gateway one more packet for each dial.

### The first eighth collapsed

`--scale 0.125 --subnets 1` had four hosts and four drivers of 8 cores, and four gateway hosts of 4. **It was void, and 49,015 events were never answered.** 237 calls ran whose callers never heard. The checker found no violation. There were two causes.

- **The gateways' machines were too small.** The VMs' traffic goes through tunnels, which took 1.3 of the 4 cores, and their hosts withheld another 0.5. A handshake cost the workers about 500 µs there, against 230 on loopback. So they were full for the first 15 s. Buyers dialled again, and one gateway counted 42,138 abandoned dials.
- **The drivers ran out of quick ports.** From the eighth second their system time rose from 1.7 cores to 7. Linux searches the even ports first, so `connect` slows down badly once one address has some 14,000 connections to one server, and each driver had 15,600. Our own comment in `delay.rs` said so. Two drivers never recovered.

### The second eighth was sound, and missed

It had gateway hosts of 8 cores, and five drivers with a wider range of ports. No player was short, everything was answered, and the record passed. Buyers dialled 1.18 times each. The gateways used 4.3 cores, or **5.35 yardsticks an event.**

| | look | hold | buy |
|---|---|---|---|
| worst window, which is the first | **445** | **749** | 711 |
| the first row | 250 | 500 | 1,000 |

From the 14th second on, every second's holds had a p99 under 500. Before that most holds are a buyer's first, and pay about 135 ms of handshakes on top of a typical 250 to 300. In those seconds two of the four gateway hosts lost 1.3 to 3.8 cores to their own hosts,
and so did two or three of the four nodes' hosts. We ran a profiler on the worst one, which will have added to that. The tunnels took another 1.3 cores of each gateway host, which are not counted above.

The run with slow gateways never began. Its machines joined the first driver's port while that was still gathering the first sale's records, and were dropped. Each plan of a series needs a `--port` of its own.

### The third eighth: what the first seconds wait for

The second eighth's counters had the first clue. One gateway's handshakes had waited 92 s in all by its third second, and 0.3 s more in the other 57, while its workers used 2 of 8 cores. New addresses were packed onto one worker
until 64 waited there, so the gateway made its own queue. A thread is now passed over once 4 wait.

Five sales then ran in a row on the same 13 machines, with a timer around each step of a buyer. The calm ones lasted 15 s. Each row is one run. So short a sale is mostly first events, and its gateways took 7.5 to 8.8 yardsticks an event.

| | Handshakes' waits, in all | TLS p99 in the first 2 s | look | hold | Cores withheld from the four nodes' hosts, in the third second |
|---|---|---|---|---|---|
| spread, on fresh machines | 7.6 s | 50 to 97 | 298 | 1,075 | 4.8, 5.2, 0.2, 0.1 |
| packed, as before | 168 s | 58 to 69 | 259 | 572 | 4.7, 1.1, 0.4, 0.3 |
| spread, with the nodes' timeline on | 4.5 s | 49 to 67 | 251 | 649 | 5.1, 1.7, 0.3, 0.3 |
| spread, and `linger_ms = 4` | 4.0 s | 43 to 48 | **212** | 546 | 3.7, 0, 1.4, 1.0 |
| spread, 30 s, `chaos` and a slow gateway (500 and 1,000) | 240 s, of which 235 at the slow one | 110 to 267 | 407 | **1,015** | 4.2, 0.2, 0.5, 0.4 |

All were answered, and every record passed. The TLS column is one driver's, in steps of 0.2 s.

- **The queue is gone, but that was worth only some 15 ms of the p99 here.** The earlier first second, with looks of 712, did not come back even without the fix. No run shows a gain in the worst window from it.
- **The rest follows the CPU that the machines' hosts withheld.** One of the four nodes' hosts lost half its cores in every run, and it has up to a third of the subnet. When a second did too, *warm* calls took 500 to 650 ms, while connecting took its usual 115.
  Of the slowest holds' extra 315 ms, the timeline puts 173 before their block, 120 in its arrival and the votes to finalize, and 12 in the reply.
- **It is not the first touch of memory,** since that host lost as much in the fifth run as in the first.
- A cold hold is a warm one and 112 ms: 33 for TCP, 40 for TLS and 39 for the WebSocket. So the first row needs warm calls with a p99 under about 385. Seconds with little steal had 300 to 350.
- `linger_ms = 4` saves about 9 ms of a cold event, and took 6.2 cores for 5.1 to 6.0. We kept 8, since the line's CPU is missed too.

The 12 s at the start of one busy gateway were not reproduced, and still have no cause.

### The whole launch

da25e73c ran on 26 hosts, 32 gateway hosts and 32 drivers of 8 cores, for 60 s. **The line is missed, but every event of 1.93 million buyers was answered, and both records passed.** Each row is one run.

| | Look: median; worst p99 | Hold | Buy | Connections | Dials | Gateways' cores | Yardsticks an event (4) |
|---|---|---|---|---|---|---|---|
| calm (250, 500, 1,000) | 95; **890** | 312; **1,384** | 630; **1,319** | 2.02 million | 3.2 million | 41.1 | **7.0** |
| `chaos`, and slow gateways (500, 1,000, 2,000) | 109; **1,340** | 435; **2,497** | 793; **3,035** | 2.83 million | 5.4 million | 46.7 | **8.0** |

Version 13 had holds of 504 and 1,624 with 62 cores, in 288 gateways on other machines. So gateways take a third less CPU, and **the waits are worse.** The two have not run in turn.

- All three kinds of machine lost 15 to 20% of their CPU on average, and the worst 40 to 67%. Otherwise they were 41 to 56% idle.
- The calm sale's holds had a p99 of 1,200 to 1,900 in most of the first 16 s, while most events were a buyer's first, and of 430 to 690 in most of the last 30. The median driver's worst window was 923, and the worst driver's 2,653.
- Buyers dialled 1.7 times each. We did not time their steps, so we cannot say how much of the tail is the drivers' own.

**The first try was lost to one driver's machine.** It was denied 55% of its CPU from the first second, and its tunnel then dropped most packets: 65,000 SYNs a second were sent again, and other machines could not reach it.
That driver never ended, although its grace had, so no record was gathered. The second sale then met the same machine, and the two cost 125 core-hours. The other 31 drivers had answered everything, with worst holds of 673 to 1,313, and 709 at the median. We replaced that machine, and played the same plans again.
So a driver whose own network fails still hangs, which may be what lost [the run of a million](seventy-six-subnets.md#a-million).

## Rush again

| | Machine | Best rate | Worst 5 s (90%) | Connected buyers' p99, of their limit | All served (110 s) |
|---|---|---|---|---|---|
| version 17 | quiet | 3,803 | **84%** | 27% | 107 s, and [P7 broken](bugs/bug-3544-requests-wait-behind-a-crowd-that-leaves.md) |
| spread | shared, and profiled | 4,686 | **74%** | 26% | 108 s |
| spread, and closed dials dropped at `accept` | shared | 4,765 | **78%** | 29% | 105 s |

The shared machine cannot judge 90%. In the last run, both the ramp and the rush answered about 4,100 events a second when full, with single seconds from 3,400 to 6,300. The best 5 s of such a series are 15% above its mean, and the worst 10% below.
So there is no collapse, and no gain that we can show from dropping closed dials either. They were about a fifth of what was accepted in the first run's first 20 s.
The profiles of the ramp's top and of the rush have the same shares: 35% kernel, and no function of ours over 1%.

`gateway-costs` of version 17 on the quiet machine gave 7.4 yardsticks for a connection, **1.27 for a read and 3.54 for a call.** We changed nothing for those two. "What stands in the way" still holds.

## Next

1. Time a new buyer's steps in the whole launch, whose first 16 s are far worse than an eighth's.
2. [Bug 3544](bugs/bug-3544-requests-wait-behind-a-crowd-that-leaves.md), and then `rush` and `hostile` on a quiet machine.
3. Let a first *call* travel with the WebSocket's upgrade, as a first read does. That is 39 ms of every cold hold, and the largest step that is left at the edge. It changes the API and both clients.
4. A buyer who has waited long sends four reads for two looks: a ping, and its early read again.
5. In a full worker, let an address that has been quiet skip the fair queue, as `fq_codel` does for a sparse flow.
6. The node has no `http_proxies`, and no admission before `accept`.
