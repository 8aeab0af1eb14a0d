# Shares that wait for a vote

**Current.**

**The problem.** A round has three broadcasts, and [a message costs about 20 µs](fewer-wake-ups.md) whatever it holds. On a busy subnet the third, a header's share, leaves 5 to 25 ms before the first of the next round.
Joining the two saves 12 writes, 12 reads and the wake-ups of one burst. But it delays every replica's certificate, and the endorsement that travels with the shares.

Since [hints](hints.md), a busy pool gets the shares itself and does not wait for that certificate.

## Options

| | Verdict |
|---|---|
| Every share waits if a vote is near | Reasoned about. Each call of a client without hints would take 10 ms longer |
| A share waits if its sender gives hints | Reasoned about. The sender cannot know who waits at its peers |
| The receiver asks for that with its vote | Reasoned about. It is one more message in every round |
| **The receiver says so in its own share** | Chosen, as rule `hints.unhurried`. A call needs most of a round to be executed, so the word is in time. A liar speaks only for itself |

Senders decide for themselves whether their vote is near, so some shares come early and some late. An unhurried replica therefore waits longer for the last ones, or it would pay a pairing for what it had saved.

## What it gains

Two subnets of 13 shared eight cores of a busy machine, at 2,050 calls a second each. One subnet had the rule, and the other did not. The second sale swapped them.

| | A round, ms | The replica's thread, µs a round | A block's age at its certificate, ms |
|---|---|---|---|
| with; without | 71; 66 | 4,856; 5,302 | 113; 102 |
| with; without | 64; 59 | 4,327; 4,832 | 106; 94 |
| with; without the longer wait for the last shares | 96; 93 | 5,617; 5,845 | 115; 106 |
| with; with twice the delay | 145; 154 | 5,790; 5,739 | 142; 207 |

So it saves **8 to 10% of that thread,** of which about 4 are pairings. That machine was too noisy to compare waits, so those are from the simulator: two subnets at 550 calls a second each, of which a third cross.
Waits are the mean and the p99, in ms. The delay had no limit of 25 ms yet, and was 27 ms in the last row.

| Pace; a job's longest time | Writes a round: without, with | Hold: without | With | Buy: without | With | With, and previews as before |
|---|---|---|---|---|---|---|
| 50; 6 | 36.3, 30.8 | 134; 175 | 134; 174 | 374; 443 | 380; 439 | 377; 445 |
| 50; 12 | 35.6, 34.2 | 155; 223 | 153; 219 | 451; 536 | 435; 511 | 453; 539 |
| 75; 12 | 42.0, 32.5 | 174; 231 | 174; 227 | 502; 602 | 499; 590 | 531; 647 |
| 100; 20 | 40.0, 32.2 | 223; 305 | 224; 315 | 687; 840 | 730; 860 | |

## What it costs

- **Buys, where there are no previews:** past a pace of 80 ms, or past 8 streams. The last row's are 6% slower on average, and 2% at p99. With previews they lose nothing, once the window is widened by the delay.
  A replica could count as hurried while another subnet has credit with it. But among 8 subnets over half of them are, and CPU is short in just that case.
- **Reads and subscriptions** at an unhurried replica see each block about 11 ms later.
- A client without hints that is the first in 2 s to call a replica may still meet one delayed round.
