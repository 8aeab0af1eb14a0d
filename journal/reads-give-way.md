# Overload: reads that give way, and blocks that are not overfull

**Current.**

**The problem.** [`drill overload`](overload.md#the-whole-drill) answered 72% of its best rate R in the worst window (90), and an accepted call took 6.6 s (4). **The line is still missed.**

## Reads

With 90,000 calls and 180,000 reads offered to one subnet, reads took about 36% of all CPU: 12 µs each in the nodes, and some 21 in the driver. We had also blamed refusals, but they did not show in that profile.

| Option | |
|---|---|
| Nodes limit proofs while they refuse calls | Bots or a costly tenant could then slow everyone's reads, and a node with spare cores gains nothing. Not built |
| Reads wait in the pool's line of calls | It only puts the work off, and a look would take a minute. Not built |
| **A pool asks for the same ranges at most once in up to 2 s, and the reads in between share that proof** | Chosen (`reads.give-way`). The work is never done, and a read that repeats no other does not wait |

**What it costs.** During such a backlog a look's p99 is 2 s, where it was 0.5 in that sale. Calls then wait for over 40 s.
A shared read still costs the driver its timer, its callback and its record, and the driver is still a third of all CPU.

## Accepted calls

[Bug 400](bugs/bug-400-accepted-calls-starve-at-a-busy-cell.md) gave long queues half of a tenant's gas, and we expected that to do. On 12 busy cores a call still took 5.3 s from `Accepted`. The record showed buys that waited eight blocks for the hot section.

Our reading is that a block accepts at least half a block's gas of *first* steps, and that their later steps fill the other half. So a backlog stands though few calls are turned away, and `admission.gas` saw only those.

| Option | |
|---|---|
| Routing expects a call to cost its whole chain | It changes replicated rules, and the calls have been ordered by then. Not built |
| Any backlog lowers admission | One flooded cell would throttle its tenant ([bug 49](bugs/bug-49-burst-at-one-cell.md)). Not built |
| **Three blocks in a row that leave messages in 64 cells lower it** | Chosen |

Its test is a model in `ingress`. A story in the simulator took 127 s, and was not kept.

## The drill

Each row is one run on a separate 32-core EPYC VM without IFMA. The last two searched for R. No run had only one of the two changes, and the last has much other work too. All calls were answered, and no promise was broken.

| | R | While 3R was offered, in each 5 s | Worst window (90%), and its end | Accepted calls (4 s) |
|---|---|---|---|---|
| 6c018f99 | 23,133 | 18,000 to 23,500 | 72% | 6.6 s |
| 35b4538d: both, and [quicker signatures](signatures-on-avx2.md) | 23,133 | **28,900 to 33,300** | 73%, at 51 s | **3.66 s** |
| b103bf0f, whose host withheld 290 core-seconds | 30,000 | 13,800, 23,200, then 26,500 to 29,100 | 62%, at 6 s | 5.57 s |

## What is left

- **Dips while the backlog drains:** to 19,000 in the second run, and three times to between 20,000 and 23,400 in the third. We suspect late checkpoints, since `flow.checkpoint` then cuts execution to a quarter at once.
  The drill now counts that, and a node of the third run was slowed for 5 s. We have not matched the times.
- **The third run's slow opening.** At that R the ballast and accounts pass the tenant's half of 2 GiB, so rows cost more gas. `onsale` would state more memory, and the drill does not.
  `admission.gas` also rises by only 3% a block after a bad start, and the new rule can lower it further. We did not tell these apart from the host.

## Bots

`onsale --subnets 4 --scale 0.25 --bots --seconds 10 --cell-kib 1` ran in turn on the third run's machine, with the seeds 52021 to 52023. No rule about bots changed, so the gain is that of cheaper signatures, rounds and execution together.

| | 2aa230a9 | b103bf0f |
|---|---|---|
| hold, ms (1,000) | 1,387; 985; 1,340 | **464; 499; 459** |
| buy (2,000) | 2,472; 1,779; 2,626 | 866; 915; 868 |
| the driver's cores | 3.5; 3.5; 3.5 | 2.7; 2.7; 2.6 |
| the replicas' cores | 20.9; 18.2; 18.1 | 20.2; 20.8; 20.6 |

On the quieter machine, with the standard cells, 35b4538d had holds of 339 and 306.
