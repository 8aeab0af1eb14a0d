# Rounds stretched on a machine that was two thirds idle

**Current.**

**The problem.** In a quarter of the launch with `chaos`, the nodes used 11.5 of 32 cores, and the pace still stood at 59 to 69 ms for ten seconds. A buy takes five or six rounds, so that is 50 to 100 ms of its wait.
The thread that votes ran for 10.4% of the time and was queued for 10.8%, and [the pace stretches](stretching.md) from a ratio of 1.2. Thirteen nodes wake for one message at once, so they queue however long the rounds are.
Compilers ran beside that sale at idle priority, and may have added to it.

| Option | |
|---|---|
| Stretch only from a ratio of 2.5 | [Tried before](a-holds-tail.md). A full machine then collapsed |
| No stretch while processors are idle | A container's quota makes a node wait on an idle machine |
| **Count the waiting for less while they are idle, down to two fifths** | Chosen. It is in the node's shell, so consensus is unchanged |

**At first its gain was not shown.** On a quiet machine a median buy under `chaos` took 361, 351 and 346 ms with it (d5387459), and 357, 363 and 355 without (a5714b15). One calm sale's p99 was 436, beside 441 to 444.
Those were other seeds on another VM, with other changes between them. Beside compilers no processor is idle, so the sale above could not test it.

**In turn, it gains under a millisecond of pace.** These are [three sales with `chaos`](the-first-second-of-chaos.md#the-result) each, on a quiet machine whose nodes used 17 of 32 cores. The sale without it always ran second.

| | Mean pace, ms | A median buy | The worst window's hold |
|---|---|---|---|
| with | 50.7, 51.1, 50.7 | 350, 352, 350 | 260, 291, 281 |
| without | 51.2, 51.8, 51.0 | 349, 356, 355 | 251, 427, 302 |

The pace was shorter in all three pairs, by too little to explain the last column. It stays, since it was no worse in the mean and the line has no room to spare.
