# A gateway with a thread for each core

**Current.**

## The problem

With a connection for each buyer, the launch took 62 cores of gateways beside the nodes' 47. A profile showed that TLS was at its floor, and that the cost was the fleet: 288 processes of one thread, each a fifth busy, with its own
cache, wake-ups and pairings. A request took 476 µs there, and about 110 in one busy process. 79% of reads missed the cache, since any newer height voided it.

## The design

The sockets are shared out between *connection threads*, which do TLS, frames, decoding and encoding. All that connections share is on the *main thread*, as it was, without a lock: the budgets, the cache, the feeds, the
checks of signatures and the pool. The two sides exchange one batch for each burst. With one thread, both run on it.

| Option | Why not |
|---|---|
| A whole gateway on each thread, sharing the verifier, the cache and the limits | Each thread needs its own pool. An eighth of the launch on 8 threads is 0.6 requests for each frame to a replica, against 4.5 with one pool (calculated). Feeds and fetches would be repeated too |
| One state behind a mutex | A turn holds it for milliseconds, and every thread's sockets would wait |
| `SO_REUSEPORT` | The kernel spreads one address over all threads, so it gets a share of each. A second gateway on the same port would also start without an error |
| Every thread accepts | Each dial wakes every idle thread |
| Places and buffers counted across threads | A thread could then be over the limit with nothing of its own to evict. Equal parts need no rule for that. The price is that one address can use only one part |

These were reasoned about, and not built.

**Placement.** The main thread accepts, and keeps each address on one thread, so that thread's limits by address are the process's. New addresses fill one thread to 1,024 connections before the next
is used, so a quiet gateway wakes few threads. We first held an address to its thread for good. But the 50,000 subscribers of `watchers` all come from one address, as do the clients of a balancer that
nobody has listed, and they would have had a quarter of the places. Now an address moves on when its thread is full. Each other address still meets only one share of it, on its own thread.

**The pool's thread.** We expected the main thread to be a tenth of the work. It was 28 µs of an event's 67, so a process could not have used more than about four cores. Over half of that is the pool: pairings,
witnesses and the sockets to the replicas. With four threads or more it has a thread of its own, and the two then took 8 and 9 µs an event in a backlog, and 23 and 27 µs a call in a phase of calls alone.
By those figures one process carries 60,000 to 100,000 events a second, on about eight cores. That was not measured. Beyond it, subnets would need pools on different threads.

## Admission before `accept`

A dial that is accepted and never served costs a socket, a task, a timer and a place in the fair queue, and a waiting crowd makes more of them the longer it is. A prototype stopped accepting while 16 dials waited. It lost fairness
between addresses, and 16 silent sockets closed it. The rule now counts *addresses* whose first bytes have come. A stranger's dials count once, so they are accepted out of the others' way, and wait in its own account as before.

| Option | Why not |
|---|---|
| Many listeners, chosen by a hash of the address in a BPF filter | It is fair inside the kernel, but a part of the crowd always shares a queue with the stranger. Counting addresses needs no filter |
| `TCP_DEFER_ACCEPT` | It is not needed once silent sockets do not count |
| A fixed backlog | 512 is 0.3 s for a whole core, and 3 s for a gateway with a tenth of one. It is now what was accepted in the last 0.4 s, and only in a lasting shortage, so a pause loses no dial |

`drill rush`, with 16 gateways and two upstream ones on one core, offered 17,500 events a second for 30 s. The clients were the same in both runs.

| Gateway | Answered a second, in the 30 s | Later | All served after |
|---|---|---|---|
| version 16 | 4,400, falling to 1,300 | about 1,000, while 400,000 events waited | not in 180 s |
| this one | 5,400 in the worst 5 s, which is 93% of the ramp's best | 5,000 to 7,000 | 92 s |

Nobody dialled a replica, and each buyer shook hands once. Those who were connected **missed** the second row, with 135% of it: each of the 18 processes gets the core only now and then.
Each figure is one run on a busy machine. The new one was void, since 10 of its 22 players were short of CPU, and the old one was cut off before its report. The table compares whole gateways, so it is not the gate's gain alone.
With the former clients, which dial more, and 22 gateways, the worst 5 s had 82% of what six gateways had carried.
Two things flatter both rows. On loopback a dropped SYN is billed to its sender. And a buyer who has waited sends its three events together, which costs less than apart.

## The cache

A proof serves for 400 ms from when it was asked for, if it meets the reader's floor. Three more bounds keep that safe.

- It must be at the newest height that the gateway had seen 400 ms before. Otherwise two tiers, or a replica that lags, would add up to most of the second that freshness allows.
- It must be at the height of the last outcome that went to the reader's address. A caller with `curl` keeps no floor, and used to read its own writes.
- A read of any age, which is of a nonce or of the newest certificate, keeps the old rule.

In `gateway-costs`, 33% of the reads are fetched. Version 16 fetched 72% in the same drill, which overloaded its one thread. Every run that was not overloaded had 100% of its reads fresh, and 99.97% with replaying gateways.
The drill has an eighth of the launch's cells, so a gateway of the whole launch will hit less often.

## Feeds

A gateway had 8,192 feeds whatever its size, and gave a newcomer one from the address that had most. A page needs two, so 6,000 pages left 2,191 served. Now there are two for each place, and the newest feed is the one
to go unless some address has over eight. We then found that 15,000 pages kept only 4,096 feeds: each of four nodes gives a gateway that it has not named 1,024. That guards the nodes, so it stays, and the alert counts it. Once the nodes named it, the gateway kept all 30,000.

## What a request costs

`drill gateway-costs` on a 32-core EPYC VM, with the quick profile. **The machine was never quiet:** its load average was 40 to 390, and work that waits for memory slows down more than the yardstick of 28 to 31 µs does. Each figure is one run.

| µs | Threads and cache, subnets of one | The same, subnets of four | Trimmed | And 5 ms between frames to replicas | **Trimmed, with the pool's thread,** three runs | Aim |
|---|---|---|---|---|---|---|
| a connection | 288 | 279 | 200 | 213 | **226**, 280, 413 | 320 |
| a read | 54 | 52 | 44 | 42 | **49**, 49, 51 | 35 |
| a call | 100 | 91 | 83 | 79 | **90**, 92, 103 | 58 |
| an event of the mix | 72 | 73 | 53 | 47 | **58**, 51, 62 | |

The trimming hashes a selection once, allocates a frame once, and lets a burst skip the fair queue for a whole period. Those were not measured apart. Several runs had a backlog, which makes events cheaper.
The second column and the run in bold had none, and met the first row. The pool's thread seems to cost a tenth. Holding frames back gained less than the noise and adds to every wait, so it was not kept. 29ce15e9 has these choices as variables.

**What stands in the way.** This is the second run's profile, in µs.

| | A read | A call |
|---|---|---|
| the kernel, on the client's socket | 19, of which 7.5 is the receiver's work, which loopback bills to the sender | 21 |
| TLS, frames, tasks and the allocator | 15 | 18 |
| the kernel, towards the replicas | 6 | 10 |
| pairings, which are 0.09 core whatever the load | | 12 |
| signatures | | 7 |
| the gateway's own state, the pool, and witnesses | 12 | 22 |

In the run in bold a connection is 7.9 yardsticks against an aim of 11, a read 1.7 against 1.2, and a call 3.1 against 2. No function of ours has over 3%. Most of the time outside the kernel is first touches of one connection's memory,
which is cold among 16,000, and a request visits it twice. A gateway with several threads also wakes about 0.05 core more than one with a single thread when it is nearly idle, so `storms`, whose limits are multiples of that use, keeps one.

### A thin fleet is no cheaper

These played `onsale --buyers --users 16000 --scale 0.021 --subnets 8 --nodes 1 --seconds 15`, with each row's versions side by side. Each gateway has one thread, and a third of the events are a buyer's first.

| Yardsticks an event | Version 16 | This one |
|---|---|---|
| four gateways and two upstream ones | 9.0 | 10.1 |
| the same, in three void runs with a backlog | 5.3, 8.5, 8.1 | 4.4, 7.4, 7.7 |
| one gateway | 5.7, and looks of 584 ms | 5.8, and looks of 227 ms |

So **the gain comes from running fewer processes, and not from cheaper ones.** Where the limit on open files forces a fleet, the aim of 4 yardsticks an event is missed. We did not find what the fleet's valid run lost.
A request now passes through two batches even on one thread, which is our guess.

### The drills

`watchers` passed. `browsers` missed one limit: releases took 1,010 ms against 1,000. `hostile` was void, and missed its waits while the load average was 200 to 390. It broke no promise, failed no honest
subscriber, and met the second row in its last eight turns, which include the attacks on gateways. `storms` was void in every run, since gateways waited for a core. Run side by side, both versions met the other limits
of `stall` and `redialling` with the same recovery, and both missed those of `calm` and `cold`. In one void sale on the starved machine, the checker found that a subnet of one node answered no call for 7 s (P7). That was not looked into.

## Proxies and stopping

| Question | Chosen | Not chosen |
|---|---|---|
| Who may name a client in a header | A list of its own, `http_proxies` | `proxies`: a balancer that passes TCP through would pass on its clients' own headers |
| Which header | Either, and neither if they differ | A setting, which is one more thing to get wrong. A client can only have itself counted as the proxy |
| What HTTP/2 is charged | Only for a head that is unfinished, found by following the frames' headers | A refund at each whole request: the same write can hold the start of a head that is a hundred times its size |
| When a stopping gateway gives notice | Only if `/readyz` has been asked | Always, which delays every stop by hand |

Behind real nginx and HAProxy, 1,000 of 1,000 pages were served with the list, and 253 and 255 without. Behind HAProxy none of 114 requests failed while a gateway stopped, and vanished pages were dropped after 92 s.

## Next

[Worker processes](gateway-workers.md) took this further, and that page has the next steps.
