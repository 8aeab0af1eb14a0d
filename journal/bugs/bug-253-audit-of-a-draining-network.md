# Bug 253: an overloaded sale was audited while it was still draining

## The problem

`onsale --subnets 4 --scale 0.3 --seconds 30 --seed 880401`, on too few cores, reported lost calls, seats with two holders and money
gone astray. None of that had happened. The driver waited 30 s after the trace and then 45 s more, and then made its final reads whatever was
still waiting. Its clients went on sending meanwhile, so calls ran after the "final" state.

| Cores, shared with other work | Backlog gone after | Old driver | New driver |
|---|---|---|---|
| 8 | 69 s | no violation | not run |
| 5 | 89 s and 99 s | no violation | no violation |
| 3 | 194 s | P1: 164,808; P3: 377; P4: 2,589; P15: 4,459; P19: 4,388 | no violation; 379,886 unanswered at 30 s |

Each is one run, with the `quick` profile and nodes of protocol 9. The bug was first seen on five cores of a slower machine. Here five were enough to finish before the cut at 105 s, so
our first two tries at reproducing it showed nothing.

The reports on money have the same cause. Every one of the 4,388 users had a call that ended after the final read of its wallet, or had no outcome yet. We did not
trace the seats one by one, but the same seed has no such report once the network is at rest.

## Options

- **Audit a consistent cut.** The final reads would be of one retained height on each subnet, and the checker would allow for messages in flight. A call that
  has begun and has no outcome leaves steps that nothing in the record names, so the checker would have to excuse gaps in `seq`. That is
  the very check that finds a message which ran twice. Not built.
- **Stop the clients at the deadline, and read the rest from the log of outcomes.** This bounds the wind-up. But calls that are never sent again can no
  longer show that they would have been answered, and every person's call would need a place in the table that only bots' calls use now. Not built.
- **A longer fixed wait.** Any constant is too short for some overload, and too long for a subnet that is stuck.
- **Wait for as long as answers come.** Chosen. The checker is unchanged, and the 45 s now measure silence. If an answer does come during the
  final reads, they are made again. An overloaded run takes as long as its backlog: 90 s more in the run above.

Two smaller causes of false verdicts went with it. The quiet time for bots' calls was measured on the driver's clock, so a subnet whose
execution lagged by 4 s looked idle; it is now certified time. And when bots' outcomes were pruned before the driver read them, it warned and
let the checker blame the system; it now says that the record cannot be checked. Both were found by reading, and neither has a test of its own.

## Losses are still caught

We planted four losses in the record of the run on three cores, each in its last successful buy, at 194 s.

| Planted | Reported |
|---|---|
| The buyer's tickets are missing. | P15, P20 |
| The buyer has 50 too much. | P19, P20 |
| The section's final state lacks its last message. | P1, P20 |
| The buy ran, and has no outcome. | P4, P19 |

`backlogs.rs` does the same in the tests. It makes a backlog without load, by letting buys cross a slow link one at a time, and fails with the old driver.

## What is left

With `--buyers`, or on separate machines, each process judges silence by its own users. One whose users all starve for 45 s while
others are served stops early, and calls of theirs that run afterwards are reported under P4.
