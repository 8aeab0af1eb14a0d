# One loop for the links: ticks against io_uring

**Current,** but a tick is now [longer while a step is far from complete](fewer-wake-ups.md).

**The problem.** A round cost a node 5.4 ms of CPU, where the floor is 1.4. Over half went to messages: 44 µs each, against 8 for a write and a
read that wake nobody. A profile had no hot spot. The thread woke about 45 times a round, and each time ran the kernel, Tokio, TLS and the
replica from cold caches. Each link was a task, which was polled three times for each message that it sent: when that was queued, when it was
due, and when the peer's came.

## What we built

- **One loop** on a thread of its own (`node/src/shell.rs`) waits in `epoll`, reads the sockets that are ready, polls the core once and writes
  what is due. There are no futures in it. It looks only at links that have something to do, and all share one buffer for reading.
- **Handshakes, dials and the admin port** stay on Tokio, on the main thread, so they no longer delay a vote.
- **Workers' results** cost a system call only if the loop is asleep.
- **Ticks.** After a message that completes nothing, the loop ignores its sockets for a 32nd of the round trip. The senders of the other
  votes then wake nobody. A worker's result or a deadline ends the tick early.
- **io_uring** (fbc393b0): one multishot receive for each socket, all sends of a turn in one system call, and a tick that ends early after
  seven completions.

## Figures

`onsale --subnets 1 --scale 0.004 --seconds 10`, with the quick profile and disks in memory, on a separate 32-core EPYC VM. The six variants ran
at the same time, each on five cores of its own, which changed with each of three seeds. That VM took 9 ms for the round that the review's took 5.4 for,
so only the ratios carry over. Wake-ups are those of the replica's thread.

| | A node's CPU in a round, ms | Wake-ups a round | Hold, median | Hold, p99 |
|---|---|---|---|---|
| a task for each link | 9.0, 9.2, 10.2 | 40, 48, 45 | 184, 181, 188 | 222, 221, 226 |
| one loop, no ticks | 8.2, 7.8, 8.9 | 42, 42, 45 | 184, 182, 186 | 219, 218, 222 |
| **ticks of 1 ms** | 7.8, 7.9, 8.2 | 30, 33, 30 | 182, 180, 183 | 219, 221, 218 |
| ticks of 3 ms | 7.5, 7.4, 8.2 | 24, 25, 26 | 183, 180, 185 | 225, 219, 226 |
| io_uring, no ticks | 9.4, 8.1, 9.1 | 48, 41, 44 | 184, 182, 186 | 223, 218, 223 |
| io_uring, ticks of 1 ms | 9.0, 7.6, 9.1 | 38, 31, 37 | 185, 180, 183 | 225, 220, 223 |

Equal distances make votes come in tight bursts, which flatters ticks. So we ran the same with `--sites europe`:

| | A node's CPU in a round, ms | Wake-ups a round | Hold, median | Hold, p99 |
|---|---|---|---|---|
| a task for each link | 13.6, 12.3, 14.3 | 83, 84, 76 | 221, 214, 227 | 281, 271, 292 |
| one loop, no ticks | 12.5, 11.7, 12.8 | 88, 84, 81 | 218, 213, 219 | 283, 273, 278 |
| **ticks of a 32nd** | 11.7, 10.4, 12.1 | 71, 67, 66 | 219, 210, 221 | 276, 269, 277 |
| ticks of 3 ms | 11.3, 10.6, 11.0 | 63, 64, 52 | 215, 214, 219 | 273, 270, 277 |
| io_uring, no ticks | 12.6, 10.7, 12.8 | 82, 78, 76 | 218, 210, 225 | 273, 271, 287 |
| io_uring, ticks of a 32nd | 11.7, 10.9, 12.0 | 69, 74, 63 | 218, 213, 222 | 273, 268, 281 |

**The loop alone saves 12%, and ticks 4% more,** with no longer wait. In Europe they save 8% and 7%. The number of writes in a round differed from run to run,
from 60 to 87, and the two worst cells of each io_uring row at equal distances had 75 or more. Where its writes were as few, it cost what `epoll` did.
A third set, at `--scale 0.1`, overloaded five cores in every variant, and shows nothing.

## What we chose

`epoll`, with ticks of a 32nd of the round trip and at most 4 ms. Ticks of 3 ms save 3% more, for about a millisecond of a hold, and waits come first.
io_uring gained nothing that we could measure. It needs `unsafe`, and container runtimes often forbid it, so `epoll` would have to stay beside it.

## What we got wrong

- We expected ticks to take the wake-ups from 45 to 15. But 11 to 18 in a round are polls that the protocol needs, for a worker's result or a deadline, and about five
  are the emulator's.
- We expected io_uring to pay by making one system call of twelve. Entering the kernel is under 3% of the thread's time. The cost is in TCP and in waking
  the receiver, and those are the same.
- [An earlier nap](shell.md#naps-built-and-removed) of 3 ms had added 17 ms to a hold. That one followed every wake-up.
- We looked for a part of the replica's poll that could be skipped. The largest function in it takes 0.6% of the thread.

## The emulator's own cost

Without `--link-mbit`, a sender holds each message for half a round trip. That costs one more wake-up for each broadcast, about 5 of the 30, and on the
clients' thread two for each frame of reads. A real network does not need those. We did not make the emulator cheaper, so none of the gain above comes from it.

It used to round a delay to the *nearest* millisecond, and so delivered up to 0.5 ms early. Now a peer's delay is exact, and a client's is rounded up to half a millisecond.
Without conditions, a response goes straight to its socket's queue.

A receiver could hold the messages instead, and sleep until the last vote of a quorum is due. That would be cheaper than a real network, so we did not build it.

## What is left

**The target of 2.5 ms is missed.** On a busy machine the replica's thread now spends 35% in the kernel, 19% on signatures, 18% on the replica's logic and its maps, 6% each
on TLS and the allocator, and 5% in the loop. Signatures, logic and execution alone came to 2.5 ms in the review's profile. What the shell costs follows the
number of writes, so the rest has to come from fewer broadcasts.

The clients' thread is no cheaper either. At `--scale 0.125` on a busy machine it took 3 µs a call, against a floor of 1.5: 32% in the kernel, 15% in the allocator, 13% in the trie, and under 8% in any other part.
Nearly all of a node's page faults were the zeroing of new huge pages while its heap grew. Touching them before a sale would only move that cost, so we did not.
