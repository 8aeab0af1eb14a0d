# One queue, which counts gas and rounds

**Partly replaced:** admission's rates and its narrowing window are now [one window for load](one-window.md).

**The problems,** each from a profile of 34bf4dbb.

1. Past the top rate, 19,900 calls a second were checked, spread and logged, and then turned away for want of gas. Such blocks are quick, and rule V3 saw only time.
2. At a round trip of 300 ms a subnet refused 15,000 calls a second while execution was 30% busy. V3's target, burst and queue were constants, and shorter than a round.
3. Three seconds of backlog became waits of 13 s, since a refused call went to the back of its pool's queue each time.
4. Clients repeated 96,000 reads a second up to 304,000.
5. With bots at twice the launch's rate, people waited for seconds.

Unless it says otherwise, each figure is one run on a separate 32-core machine, and a wait is a hold's p99 in the worst window. "Before" is f27a9f1f.

## Distance

Every span of admission is now some rounds long (`admission.spans`). A2's window and A6's allowance follow the round too, and a pool uses more replicas when blocks are far apart.

| `onsale --subnets 2 --scale 0.25` | Look | Hold | Buy | Give |
|---|---|---|---|---|
| `--rtt 150`, before | 195 | 1,309 | 2,353 | 3,400 |
| `--rtt 150`, a8188e55 | 185 | **913** | 2,133 | 3,347 |
| the line World | 500 | 1,250 | 2,500 | 4,000 |
| `--rtt 300`, a8188e55 | 362 | **1,759** | 4,038 | 6,069 |

Six round trips are 1,800 ms, so the last row has little to spare: its median is 1,557. The same run of the old code took too long to set up and drain, and left no report.

## Gas

| Option | |
|---|---|
| Count a tenant's gas as V3's time | Reasoned about. A backlog at one cell, or timers, would then count as the cost of each new call, and the rate would halve again and again ([bug 49](bugs/bug-49-burst-at-one-cell.md)) |
| Have the maker name only as many calls as there is gas for | Reasoned about. Batches mix tenants, so the innocent would wait behind the costly |
| Copy routing's estimates and limits into admission | Reasoned about. Two copies of three rules, which must agree |
| **Learn from the verdicts** | Chosen. A block that turns a node's calls away has just measured how many it takes |

In a model with three times the load, over 97% of the gas is used and under 6% more calls are ordered than run (`a_tenant_that_is_short_of_gas…`). Without the rule that would be 200%.

Real nodes do worse. With `onsale --subnets 1 --nodes 4 --scale 0.6 --cell-kib 12 --memory-mib 64` on a busy machine, every block was full of gas. In one run 28 calls were turned away for each 100 that ran, and in another, with
`calls.share`, 16 once the opening was over. That was 164 in the profile above, under another load. We think that the limit follows a block's budget up to 1.5 blocks' gas, and comes down three blocks late.

We first let any `Overloaded` verdict count, and found by reading that calls on trial get it too while another subnet is slow. Healthy calls would then have been held back with them. So the tenant must have used half of the block's gas.

## Bots

Our first design (a8188e55) split the class of 1 to 7 recent calls at 3, and widened A2's window unless a batch was late. It was no better than before.

| `onsale --subnets 4 --scale 0.25 --bots --seconds 14` | Median | p99 | Bots' calls that ran |
|---|---|---|---|
| before | 1,625 | 14,326 | 166,472 |
| a8188e55 | 1,940 | 14,872 | 223,895 |

The p99 of each second was the time left until the bots stopped. We found two causes by reading, and mended them together.

- **People starved with the bots.** A late call is hedged to five nodes, and each copy counted against its sender. After two calls a person was in the bots' class. Copies now count once.
- **Nothing limited the bots.** V3 never goes below half of execution's time. But CPU was short, and execution is only a part of what a call takes, so the limit lay above what the machine could do.
  Calls queued in batches, where no weight applies.

| Option for the second | |
|---|---|
| Let V3's rate follow the delay all the way down | Reasoned about. Faulty makers and slow disks also cause delay, and people would be throttled just when a backlog must be cleared |
| Count the time of the busiest thread | Reasoned about. Refusals and rounds keep that thread busy too, so the rate would fall without end |
| **Only frequent callers' rate follows the delay** | Chosen. If the delay has another cause, it is mostly bots who lose |
| **A window that narrows while batches are late** | Chosen too, for the seconds in which bots still look like people. A window slows nothing while it holds a few rounds' calls, and no block is executed during a stall, so a stall does not narrow it |

On a busy machine, one subnet with 6,000 people's calls and 12,000 bots' calls a second then had a median of 304 ms and a p99 of 718. It ran 21,877 of the bots' 192,000 calls.

The sale of the table above then ran three times on the machine that we share with builds and tests. Its replicas need about 14 cores. It has not run on a quiet machine.

| Load average at the start | Replicas' cores | Median | p99 (1,000) | Buys (2,000) | Bots' calls that ran |
|---|---|---|---|---|---|
| 26, falling | 14.2 | 305 | **679** | **1,330** | 149,925 |
| 39, rising to 70 | 10.4 | 1,619 | 5,672 | 6,412 | 115,116 |
| 63 | 10.0 | 2,626 | 9,816 | 9,788 | 103,423 |

In the last two the waits fell while the bots went on, and nobody starved. But bots still got 8,000 calls a second while people waited: each subnet sees only its own delay, and a bot makes its first five calls to each as a person.

## Repeats

| Option | |
|---|---|
| One window for all of a pool's calls, as in TCP | Reasoned about. One congested cell would close it for every other |
| A queue and a window for each cell | Reasoned about. With 40,000 cells, their probes alone are an overload |
| **One queue for each tenant, oldest first, paid for by answers** | Chosen. A cell that refuses eight calls in a row loses its turn |

In the client's model at three times the capacity, 99.9% of the calls are answered within 1.5 s of their place in a first-come queue, with two copies sent for each.
Beside 10,000 refused calls to one cell, the other cells' calls take under 400 ms. That test failed at first: the cell's calls lost their turn only when they reached the front, and held everyone up until then.

Reads are never queued behind others, since a gateway's have only 5 s. Their repeats alone are limited: 30,000 reads that nobody answers make under 36,000 requests.

## The drill

`drill overload --rate 9000` ran twice on that busy machine, whose spare CPU changed by a factor of four during a run. So R was not the true best rate, and **neither run shows that the line holds.**

| | Answered while 27,000 were offered | Worst window (90%) | Accepted calls (4 s) | Afterwards (100%) | Unanswered |
|---|---|---|---|---|---|
| 26737268 | 9,400 to 13,400 a second | **69%** | **4.04 s** | 87% | 0 |
| with all replicas in use during a backlog | 15,100 at first, and then all | 111% | **5.09 s** | 49% | 0 |

Nothing collapsed. In the first run the rate fell to 6,000 as the backlog ran out. The pools that still had calls sent them to a few replicas, each of which admits only its part, so a pool with a backlog now uses them all.
A build began at the same time, so we are not sure that this was the cause. The second run's 5.09 s is the sum of two maxima: 2.65 s in the subnet, and 2.44 s from a verdict to its client.

**A cold opening is another cause of collapse.** `onsale --subnets 1 --scale 1.25` answered 900 to 2,000 calls a second in its first seconds, before and after these changes. Its 2.5 GB pass the tenant's share of the
stated memory. On one node a message then cost 240,000 gas, so a full block ran 650. Admission cannot mend that.

## The window of a small subnet

The window first began at two rounds' worth, which is 1.5 MiB for each of four nodes. A node that took no payloads during a download then held 3.2 MB of batches, where
`the_batches_that_a_node_votes_for_during_a_download_are_bounded_too` allows 3 MiB. It now begins at 472 KiB on any subnet, as it did on one of 13. One of four nodes needs ten blocks to open it fully.
