# Keeping the throughput under overload

**Partly replaced:** the budget for retries is now [one line for each tenant, paid for by answers](one-queue.md).

## The problem

`drill overload` offers one subnet twice the highest rate R at which it meets the target. It answered about half of R, and went on doing so for
half a minute after the load had dropped. We had put that down to the machine being full.

Figures are from a 32-core EPYC VM that did nothing else, one run each, with R given and not searched for.

## What we found

**The stretch capped the throughput.** A node's log showed blocks of 125 to 135 million gas, of a limit of 150, six times a second, while the state's thread
was idle for a third of the time. The [stretch](stretching.md) had slowed the rounds because CPU was short, and a block cannot grow to make up for it.

**The backlog was most of the load.** 1.2 million calls waited in the clients, and each was sent again every 1 to 2 s. That is about 800,000 a second
by arithmetic, to a subnet that could take 45,000. In a profile the driver took 10 cores, and the verifier twice what the admitted calls needed.

**A call that could not run was sent anyway,** when an earlier one of its client's had been turned away. It was then checked, ordered and stored as early.
We found this by reading, and did not measure it alone.

## The options

| For the stretch | |
|---|---|
| No stretch after a full block | The pace would swing between 50 and 150 ms. Not built |
| **Stretch only until blocks are half full** | Built. A round's fixed cost is small beside half a block's work, so a longer pace has little to save |

| For the backlog | |
|---|---|
| Pauses that grow with a call's age | The first seven retries of each new call would still be 400,000 a second, and the oldest calls would be served last. Not built |
| One queue for new calls and retries | One congested cell would hold up all of a pool's users, and the nodes could not share between them. Not built |
| **A budget for retries** | Built. Each answer earns two, time earns 500 a second, and the oldest call goes first. New calls are sent at once |

## The result

| | R | Answered in the worst 5 s | Backlog gone at | Cores: replicas, driver |
|---|---|---|---|---|
| before | 45,000 | 23,600 calls/s | 69 s | 18.7, 8.4 |
| all three changes | 40,000 | 38,800 calls/s | 37 s | 13.0, 4.6 |

The offered rates differ by an eighth, so this is not an exact pair. The drill has not yet been run with its own search for R.

## What it costs elsewhere

- Whoever can fill blocks can keep the pace from stretching. That costs CPU, and nothing else.
- A call that is held back starts only when the one before it has its outcome, which is a round trip and a block later than if it had waited in the state.
- The budget is a pool's. Separate buyers have [their own policy](../docs/design/client-policy.md), which did not change.

## Seed 10402242

After an outage, one client had about a hundred calls to one cell that had been turned away. Each that got through released eight more, and those went to
the client's usual replica, which was a liar. No later call could overtake them, so nothing showed whose fault it was, and each eight waited 5 s.
They now go to the replica that was last asked for the one that got through. The seed recovers in 14 s, where it had not in 30.

## The whole drill

The drill now offers three times R. It first ran with its own search on a separate 32-core EPYC VM without AVX-512 IFMA, where R was 23,133. It has not passed.

| | R | Worst window (90%) | `Accepted` to last verdict | Verdict to client | Memory, and the cache's part (1,536 MiB) |
|---|---|---|---|---|---|
| bc7793b9, on that machine | 23,133 | 75% | 9.2 s | 28.8 s | 2,365; 1,848 |
| first fixes of bugs [400](bugs/bug-400-accepted-calls-starve-at-a-busy-cell.md) and [401](bugs/bug-401-a-call-ran-unwatched.md), at a load average of 110 | 18,000, given | 67% | 3.9 s | 22.8 s for one call, and 2.8 for the next | 1,818; 1,433 |
| 6c018f99, on a separate machine whose host withheld half a core | 23,133, given | 72% | 4.8 s | 1.8 s | 2,373; 1,840 |

All three answered every call, broke no promise, and were back on target in time. Long queues have since been given half of a tenant's gas, and no whole run has measured that.
One attempt, with R given as 30,000, answered only 4,000 to 8,000 calls a second during the overload. It had 28 GB of disks in memory beside other work, and ended when the machine ran out of memory.
We do not think that the code was at fault: four nodes of that build cleared 6 s of 90,000 calls a second within 13 s, where b30a5155 took 23 s.

**The worst window.** In the first run the subnet answered over 25,000 a second throughout the overload, and fell to 17,700 once while the backlog drained. That dip was gone in the third, which had cheaper checkpoints.
But there it answered 18,000 to 23,500 during the overload, and 25,000 to 31,000 afterwards. The difference is 139,000 reads a second, which are all served: **nothing makes reads give way to calls** when nodes share their cores. That is the next thing to try.

**The memory is the state's cache, within its budget.** The limit was set as a budget of 512 MiB and 1 GiB more, and the default budget has since become 2,048. Peak less peak, a node used 385 to 533 MiB beside its cache.
By calculation the world's ballast alone takes 1,060 MiB at that R, since a row of 1 KiB takes 1,440 bytes in memory. The rest of the cache is nonces, tickets, 90 s of outcomes, and old versions.
A node could meet the limit only by evicting rows that its budget has room for. We left the limit, and added one of 1,024 MiB for all that is not the cache.
