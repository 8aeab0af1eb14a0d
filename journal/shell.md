# The shell: one thread for the sockets and the core

**Partly replaced:** the one thread for all sockets is now [a thread for clients](proof-thread.md) and [one loop for the links](ticks.md).

**The problem.** 104 nodes share 32 cores, and 988 must idle in six. A message costs far more in system calls and
wake-ups than in bytes, so the shell has to wake rarely and do much each time.

All figures are from a 32-core Xeon VM that was running many builds (load average 70 to 200). Variants were run side by
side, so compare within a row and not between rows.

## What we built

Clients have since moved to [a thread of their own](proof-thread.md), with [new budgets](connections.md). The links' tasks have become [one loop that works in ticks](ticks.md).

One thread runs every socket and the core, and each of the four workers has its own: five threads a node. A task that
reads a socket hands its messages straight to the core. The poll is queued behind all the sockets that were ready, and
what it sends to one peer leaves in one write. There is no input queue to bound: a sender that outruns the core is held
back by TCP, and gives way to other sockets after each 64 KiB.

A thread pool for the sockets was only reasoned about: it adds a wake-up between threads to every message, each way.

`cargo run --release -p tess-node --example links` runs 13 shells with nothing inside, broadcasting at random moments.
CPU is sender plus receiver, for one write to one peer. One run:

| Bytes | Broadcasts/s a node | Delay asked | CPU | Delay p1 / p50 / p99, ms |
|---|---|---|---|---|
| 200 | 50 | none | 37 µs | 0.04 / 0.21 / 1.5 |
| 200 | 50 | 15 ms | 38 µs | 14.7 / 15.3 / 17.8 |
| 200 | 500 | 15 ms | 16 µs | 14.7 / 15.4 / 20.4 |
| 16,000 | 50 | 15 ms | 54 µs | 14.7 / 15.4 / 19.1 |
| 1,000,000 | 5 | 15 ms | 1.6 ms | 15.1 / 17.4 / 38.5 |

`strace -c` counted 28,502 writes, 28,735 reads (337 of them empty), 23,782 waits and 6,292 settings of the timer. So
little is left to save in the number of calls. In a profile of `onsale --subnets 2 --scale 0.05`, the kernel on this thread
was 14% of a node's CPU, and the runtime's own code was at most 0.3% in any function.

## Naps: built, and removed

The third row says that a busy node pays less than half for each message, because it is already awake. So we made the
thread sleep, deaf to its sockets, between wake-ups (`09757b8`). Replica CPU in seconds, and the median wait of a hold in
ms, for `onsale --subnets 2 --scale 0.05 --seconds 12`:

| | No nap | 1 ms | 3 ms |
|---|---|---|---|
| first run | 56.0 s, 242 | 57.0 s, 251 | 52.7 s, 258 |
| second run | 59.3 s, 234 | 58.3 s, 236 | 51.9 s, 252 |

We expected 1 ms to be nearly free and to pay. It did nothing: at this load a node wakes less often than that anyway.
3 ms saves 6 to 12% and adds 17 ms. Wait comes first, and the pace of rounds already offers this trade, so the nap went.

## The allocator

Replica CPU in seconds and the largest node's peak memory in MiB, with `--subnets 2`:

| Load | System (glibc) | mimalloc | mimalloc without huge pages |
|---|---|---|---|
| scale 0.05 | 62.8, 107 | 60.3, 180 | 62.1, 127 |
| scale 0.05 | 58.4, 106 | 59.5, 176 | 59.5, 128 |
| scale 0.25 | 109.2, 396 | 97.9, 556 | |
| scale 0.25 | 91.0, 399 | 83.0, 562 | |
| scale 0.25 | 111.9, 411 | | 109.5, 501 |
| idle, MiB | 17.4 | 30.2 | 17.8 |

After the first two rows we had decided against mimalloc. That was the wrong load to ask: signatures and rounds dominate
it. At the launch load it saves a tenth, and nearly all of that comes from its huge pages, which are also what costs the
memory. Nodes use it. Where memory is short, `MIMALLOC_ALLOW_THP=0` gives most of the memory back, and the saving with it.
A full minute at scale 0.25 peaked at 716 MiB. jemalloc was not tried.

`cargo run --release -p tess-cluster --example idle -- 76`: 988 nodes were serving after 5.0 s, and then used 3.6 cores
and at most 32 MiB each (with glibc: 5.6 s, 4.1 cores, 18 MiB).

## Smaller decisions

These were reasoned about, and only the chosen side was built.

**A timer of our own.** Tokio rounds each sleep up to a millisecond, and a call crosses about a dozen. Ours is a `timerfd`.
Imposed delays end on the *nearest* millisecond, so they share wake-ups and are right on average: the median above is
15.3 ms, of which 0.2 is loopback itself. The sender holds the message, since a receiver would wake twice for it.

**No heartbeats.** They would wake both ends of each of some 40,000 idle links. The kernel's keepalive and user timeout do
the job. With the interface of a network namespace taken down, idle links were given up after 5.6 s, and were back 0.1 s
after it came up.

**Two lanes on one connection.** Messages are cut into 16 KiB pieces, so that a vote can pass a piece of a snapshot. A second
connection for bulk would double the sockets and handshakes. Only what the replica marks as bulk can be passed.

**Either end dials, and the loser of a race is read to its end.** Two subnets often first write to each other in the same
round. Closing the second connection at once would lose just those first messages.

**The hello is in the clear.** Inside TLS, a node of another network would fail on its key, and nobody could say why.

**Idle clients are evicted; newcomers are never refused.** A refusal at the limit would let idle connections lock everyone out.

**Power loss.** The test build keeps unsynced writes in its own memory and lets part of one in four through, so SIGKILL
drops or tears them. It needs no privileges and works on a paused node. The price is that in that build `kill` is as harsh
as `power_off`.

## What we got wrong

- We bounded a client's frame by its bytes. A request for the status is five bytes and its answer thousands, so one legal
  frame could have asked for gigabytes within a single poll. Frames are now bounded by their requests too, and a socket's
  turn is charged by what they cost.
- The folder's lock lived only as long as the replica kept its disk. A test whose stand-in dropped the disk found that.
- A first test of the liars waited for an equivocator to be named. Among four nodes with no delay that once took 53 s, and once
  had not happened in 60. The likely reason is that the larger half and the liar make a quorum, and end the round before anyone
  holds both blocks. Nothing promises that a liar is caught, so the test now looks at what the liar serves.
