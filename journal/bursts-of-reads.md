# Bursts on the clients' thread, and a call's way through a node

**Current.**

**The problem.** The thread that serves clients takes 5 to 7 µs for a call on each node, against a floor of 1.5. In half of the launch its profile was flat:

| Of that thread | % |
|---|---|
| sleeping, waking and polling | 22 |
| walking to keys and writing witnesses | 23 |
| the kernel's sending | 10 |
| decoding requests | 7 |
| encoding responses | 5 |
| the emulated delay's timer, and reading clocks | 4 |

## Bursts: built, and taken out

We guessed that the thread woke for many small frames, three times each. So while CPU was short, it slept until 4 ms had passed since its last burst, as a gateway does. The commit is
"Let the clients' thread work in bursts while CPU is short", and the next one reverts it.

These are µs of that thread for a call, with each setting on every second node of one sale of two subnets.

| The machine | No bursts | 4 ms | 8 ms |
|---|---|---|---|
| 35% idle | 5.9 | | 6.1 |
| 22% idle | 6.3 | 6.7 | |
| 10% idle | 7.6 | 7.6 | |
| full | 11.0 | 9.7 | |
| full, in another run | | 6.2 | 5.2 |

**The guess was wrong.** The thread woke only 170 to 260 times a second, since a pool already sends one frame in 10 ms. So the end of a sleep was mostly one more wake-up, a fifth more in the second row.
It pays only on a machine that is full, where it also lengthens every wait. Thousands of direct connections might be another matter, and were not tried.

## Smaller changes, which stay

- A batch's passes share one allocation. Each had its own, on all 13 nodes, which was 0.9% of the voting thread.
- The counts of callers are fetched for a whole batch before they are raised, and a block's outcomes enter the index in a loop of their own.
- The proofs keep their prefetcher's lists, which were 2.3% of the clients' thread.

Together, on every second node of one sale, the voting thread took 16.5 µs for 16.8, and the clients' thread 9.15 for 9.43. That is about as much as such a sale can tell apart.

A call's bytes could also be a view of its frame, and not a copy. But one call would then keep a whole frame in memory, and no queue counts that.
