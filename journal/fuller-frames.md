# Fewer and fuller frames

**Partly replaced:** equal use of f + 1 replicas, however far, is now [the nearest replicas](nearest-replicas.md).

**The problem.** At the launch's load for a subnet, the nodes' API threads and the driver took 27% of all CPU, and over a third of that was the kernel and the runtime. Each of the
driver's threads woke every millisecond, and sent a frame of about nine requests to each of 13 replicas every 10 ms. The delay line wakes a node three times for a frame.

**The choice.** A pool uses f + 1 replicas unless its traffic needs more, and pools that are numbered share them out evenly. One of those is honest, which is all that
[hedging](hedging.md) needs. The driver wakes once for each frame, and touches all of that frame's users before it works on any, so that their cache misses overlap.

These are samples at 499 Hz over 4 s of `onsale --subnets 2 --scale 0.25 --cell-kib 4`, on 16 cores of a busy machine, one run each.

| | API threads | of which the kernel | Driver | of which the kernel | of which users' memory | State threads, unchanged | Hold: median, p99 |
|---|---|---|---|---|---|---|---|
| 74b76720 | 2,077 | 746 | 2,453 | 525 | 146 | 4,853 | 213, 290 |
| these changes | 1,310 | 384 | 1,881 | 283 | 62 | 4,961 | 208, 273 |

## The allocator

mimalloc took 6% of all samples, mostly in taking a block from a free list that had left the cache. It reuses a freed block only after the rest of its page. So the second run
above also had a cache in front of it, in which each thread reused the block that it had freed last. The allocator's samples in the state and core threads only moved into that cache, and neither thread was
measurably quicker. The blocks that miss are those which live from one wake-up to the next. It was 20 lines of `unsafe`, and we did not keep it.

## The hot seat map

A section in which every seat is held takes 6.4 KB to prove, and the goal was a third of that.

| Option | |
|---|---|
| Name a holder by 4 bytes of its key, and an expiry by its index | On paper 2.7 KB. Anyone could find a key that shows as another's, and each hold would write a second row with the rest of the key |
| Name it by 8 bytes | On paper 3.5 KB, with the same second row |
| Shorten only the expiries | On paper 5.1 KB, and stored pages must be converted |
| Let a response refer to the proof before it | Reasoned about. Clients would have to ask for that |
| **A pool sends reads that leave together as one** (`reads.shared`) | Chosen. Gateways have always done so |

**So the map is no smaller.** 1.1 KB of it is the way to the root, which would leave 5 bytes for each party's seats, holder and expiry. But a node now sends it at most once for each frame of a pool, where it sent it for each
look. By arithmetic that is 1,600 times a second in place of 30,000, for the driver's 16 threads. It also proves it only once for each height (`proofs.once-a-height`).

## A call's bytes

A call is still 213 bytes, where the goal was 120. [Only half-aggregated signatures](cheaper-passes.md#bytes) come near that, and they would make each check dearer.

## Smaller changes

Each removes work that the profile showed, and none was measured by itself.

- Each batch's author was verified singly, for 35 µs. A checker now adds that signature to the calls' equation, and a maker checks a block's together.
- An executed batch is held for peers until some checkpoints later. Its parsed calls took 200 bytes each beside their own 213, and a node's growth is paid for in fresh pages, which took a fifth of the verifiers' time. Only its bytes are kept now.
- The driver gathers for 5 ms while rounds are quick. By the table above, twice the frames cost under 4% of all CPU, so it does that only while there is CPU to spare.
- With 400,000 calls waiting, the pools' heaps of timers took 6% of the driver, and their tables no longer fitted in the cache. Timers that are due together now share an entry, and requests are boxed.

## Separate buyers

`onsale --buyers --subnets 2 --cell-kib 1` ran once at each of two scales, on 16 cores of that machine.

| Scale | Look, hold, buy | Cores: nodes, gateways, buyers | Dials for each buyer |
|---|---|---|---|
| 0.04 | 267, 450, 690 | 3.7, 2.1, 3.0 | 1.01 |
| 0.06 | 3,254, 3,371, 2,454 | 4.3, 4.1, 4.9 | 1.63 |

Gateways and buyers spend most of their time in TLS handshakes and in the kernel. At those costs they would need 32 cores of their own for `--subnets 4 --scale 0.25`, so that sale cannot meet its target on one such machine.
