# Keeping the throughput under overload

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
- The budget is a pool's. Separate buyers have [their own policy](../docs/client-policy.md), which did not change.

## Seed 10402242

After an outage, one client had about a hundred calls to one cell that had been turned away. Each that got through released eight more, and those went to
the client's usual replica, which was a liar. No later call could overtake them, so nothing showed whose fault it was, and each eight waited 5 s.
They now go to the replica that was last asked for the one that got through. The seed recovers in 14 s, where it had not in 30.
