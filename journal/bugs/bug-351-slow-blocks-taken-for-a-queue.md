# Bug 351: admission took slow blocks for a queue

**How it showed.** With 90,000 calls a second offered to four nodes of width 8, some 55,000 were answered, while execution ran for half of the time and 5,000 calls waited at each node.
In a sale that was only a little short of CPU, rule V3 limited admission in a fifth of all rounds.

**Cause.** V3's delay was the age of the oldest batch, less three round trips. A large block takes longer than that to spread, sync, check and run, though nothing queues for it. So the delay stayed over its target,
the gain fell to a half, and the window narrowed towards 500 calls. Both make blocks smaller, and so dearer for each call. A stall of a second thus left a backlog that drained at half speed.

| Option | |
|---|---|
| A target of 350 ms for everything | Bots and a greedy tenant would then keep everyone's calls that late. Its one run was spoilt by other work on the machine |
| Count the blocks that pass a batch over | Reasoned about. Admission would not see rounds that execution has slowed to seconds |
| **Split the age into slowness and delay** | Chosen. Frequent callers, and a tenant over its fair share, still give way to the sum. A fair share and the window give way only to the delay. Slowness counts up to 300 ms |

`onsale --subnets 1 --nodes 4 --scale 0.85 --width 4 --cell-kib 1 --users 600000 --seconds 10` ran on 12 cores of a machine with a load average of 90, which was too little for it. Both rules
ran at once, and then again with their cores swapped. These are holds' medians and p99s, in ms.

| | First pair | Second pair |
|---|---|---|
| all of the age is delay | 2,428; 3,667 | 1,493; 3,092 |
| slowness apart | 1,674; 2,925 | 839; 1,850 |

**What it costs.** When the cores are wholly used, the old rule left a little of them to reads. With 13 nodes on five or six cores of that machine, looks and holds were both slower under the new rule, in one
pair of runs with bots and one without. Those pairs did not swap their cores, whose other work differed, so we do not know that the rule was the cause.

We feared for the seconds in which bots still look like people. So `--subnets 1 --scale 0.125 --bots --cell-kib 1 --seconds 10` ran on seven cores, three variants at once, each on every set of cores in turn.
We could not tell them apart, and left the weights as they were.

| Holds' p99 | First set | Second | Third |
|---|---|---|---|
| all of the age is delay | 461 | 663 | 780 |
| slowness apart | 541 | 680 | 487 |
| that, and four times the weight for first calls | 778 | 420 | 464 |

**What we got wrong.** We also let a round take only a third of the window, so that one author's burst does not pass its share of a block. But the window widened only with what was unfinalized, which in long
rounds is next to nothing. Each author then stayed at one batch a round. It now widens with the last round too.

**Tests.** Ingress's `slow_blocks_hold_back_no_tenant_within_its_fair_share_but_cut_one_that_is_over_it` and `the_window_widens_even_if_each_rounds_batches_are_final_before_the_next`.
