# Running cells side by side

**Partly replaced:** rayon's pool is now [our own](call-cost.md).

## The problem

One thread ran every cell, at 9 to 12 µs and 26,500 gas a call. A block's gas thus held 5,600 calls, and the line One show needs 150,000 a second.

## The options

| | Verdict |
|---|---|
| Fixed shards with tries of their own | Not built. A shard's part of a quota refuses a tenant that is below it, keys or proofs change, and the migration copies the whole state. |
| Groups read the last version under a table of their changes | Not built. One writer would make every write again, which [leaves two thirds serial](calls-by-cell.md). A new key would also have no depth to charge for. |
| Accept serially; plan, run and merge in every wave; commit on another thread, beside the next block | The starting design; not built. It needs buckets that never hold two cells' keys, queues under each cell's prefix, a migration of both, and every rule of waiting and pacing rewritten for groups. Accepting and delivering would stay serial. |
| **Split once a block, by ranges of one tenant's cells** | Chosen. |

## Why it is small

- **A group is a `BlockContext`,** with a fork of the state and a copy of one account. So it runs the code that a whole block runs: the fair pass, nonces, the scheduler and the runner. No rule is written twice.
- **It may give up.** Whatever involves another cell's place in a line, another tenant, or the last of a quota is undone and left to the serial code, which has not changed. Quotas are exact because a grant only ever says yes.
- **Ranges, and not lists.** A buy wakes a section that no call named. With ranges it has a group already, so the groups deliver their own mail, and nothing is planned again between waves.
- **One tenant at a time.** A wide turn is then one more turn in the scheduler, and the sharing of gas between tenants stays as it was. The cost is that many small tenants gain nothing.
- **A wave counts as its costliest group.** The design multiplied a block's gas by the width, and then needed a cap for each cell, and checkpoints, flow control and admission scaled too. Gas that stands for time needs none of that,
  and a load that cannot be spread gets no more of a block than before. The cost is that a tenant's gas is no longer the sum of its cells'.
- The trie's shape and all rows are as they were, so there is no migration. At width 1 nothing is split.

Hashing and freeing run on the same threads after the block, and not beside the next one. A block's root is what its replies wait for, so that also shortens the wait.

## Figures

[The manual](../docs/reference/benchmarks.md#execution-alone) has the benchmark and the figure for each width. These are from the same three rounds, on a separate 32-core machine whose host withheld some CPU in the second.
Commit 0401460c has the switches.

| µs a call | Round 1 | 2 | 3 |
|---|---|---|---|
| version 10 | 10.25 | 10.13 | 8.93 |
| width 1, without prefetching calls and outcomes | 11.34 | 13.70 | 11.21 |
| **width 1** | 9.90 | 11.98 | 10.01 |
| **width 8, on rayon's pool** | 2.91 | 3.25 | 2.81 |
| width 8, on a pool of our own (39d5f851) | 3.00 | 3.51 | 2.92 |
| that, with one range for each group, and not eight | 3.35 | 3.18 | 3.18 |
| that, with 24 | 3.24 | 3.01 | 2.42 |

- **Eight threads are 3.1 to 3.5 times as quick as version 10,** for half as much CPU again. The aim of 2.5 µs is missed.
- **One thread was slower than version 10 in two rounds of three.** Side by side under `perf` the two were equal, at 12.6 and 12.7 µs on a busy machine. Routing had fallen from 1.58 to 1.24 µs,
  and finding the nodes to hash had risen from 0.40 to 0.76 with [forks](forks.md). At 33fec028, four runs beside four of version 10 on a busy machine gave 9.7, 9.8, 10.2 and 12.8 against 10.0, 10.4, 12.4 and 13.2.
  So no gain is shown, and the aim of 8 µs is missed.
- Prefetching gains 11 to 13% by itself, but version 10 already did part of it.
- Ranges show in gas, which is exact: a call counts for 5,037 with one, 3,904 with eight and 3,847 with 24. Their effect on time is within the noise.

## What did not pay

| | Result |
|---|---|
| A pool whose idle threads sleep at once, and whose caller never waits for one to wake | We guessed that rayon's yielding would hurt on a full machine. In one sale, nodes with rayon ran cells for 5.86 and 5.75 µs a call, and the node with ours for 5.60. That does not pay for `unsafe`. |
| Keeping each thread of the pool to cores of its own, with `sched_setaffinity` from outside | 5.58 against 6.17 µs with rayon, and 4.88 with our pool, in one sale on a busy machine. Not kept on one run; worth trying on a quiet one. |
| Four threads for eight groups | 6.82 against 5.60 µs, in the first of those sales. |
| Guessing a map's key from a number in the message, to prefetch its leaf (01e84fb4) | 10.5, 10.9, 12.8 and 13.5 µs, against 10.6, 11.0, 11.3 and 12.4 without, side by side on a busy machine. |

## Real sales

[The manual](earlier-benchmarks.md#one-subnet-then) has the last ones, which reached 150,000 calls a second. Their blocks ran for 3.2 µs a call. These are the earlier ones, on a busier machine.
One run each, with `--subnets 1` and the quick profile. All passed the checker. Waits are a hold's median and its p99 in the worst window, in ms.

| Options | Machine | Waits | |
|---|---|---|---|
| `--nodes 4 --scale 1 --width 8 --cell-kib 1` | 24 busy cores | 311, 571; again 317, 495 | These are the two sales above, whose nodes had different pools. |
| `--nodes 4 --scale 1.5 --width 8 --cell-kib 4` | 24 busy cores | 4,382 to 8,267; 8,368 to 11,641 | Three runs, before admission followed the width. Execution was busy for half of the time. |
| that with `--cell-kib 1`, afterwards | 28 busy cores | 553, 1,429 | |
| `--scale 0.25 --width 4 --cell-kib 4 --faults chaos` | 16 busy cores | 227, 431 | All ten catch-ups were in time. |
| `--scale 0.5 --width 1 --cell-kib 4` | the separate one | 3,828, 6,806 | It checked signatures five times as slowly as ours, which took 12 of its cores. A block ran for 96 ms. |
| the same with `--width 2` | | 1,106, 5,438 | A block ran for 49 ms. |

## Testing it

Each test's host runs the groups on one thread. Its twin runs them in another order on up to eight, forgets its indexes before every block, and is now and then restarted or given a snapshot.
Both stories in `waves.rs` passed seeds 2,000 to 6,999 at 33fec028. Running the older tests at width 8 found [bug 321](bugs/bug-321-groups-took-every-block.md).
Waves add no `unsafe` code, and were not run under a sanitizer. Two of the simulator's ordinary seeds in seven have width 2 or 8, with groups for any two cells.
In 120 seeds they made 19,889 wide turns, and all passed. None undid a run in a group, which only execution's own tests reach.

## What is left

- **Waves need idle cores.** In the first sale a call took 0.17 µs to sort, 5.8 in waves, 0.18 to close and 0.8 to hash. The pool's threads ran for 690 ms a second and waited 1,160 for a processor, since all the nodes
  of one machine run a block at the same moment. It has not been measured with a machine for each node.
- On one thread the trie has 43%, the cells' code 11%, routing 10%, execution 7% and the allocator 5%. No function outside the trie and the cells has 5%.
- Slices are still decoded and delivered serially, and so is whatever groups add to the list of warm nodes.

## Where a wide block's time goes

Timers in the benchmark, at width 8 on an otherwise idle machine, for the first 3 s of a sale with 1 KiB of ballast. The range is over six runs, which took 3.3 to 3.8 µs a call.

| Step | µs a call | |
|---|---|---|
| Sorting the calls, and splitting | 0.37 to 0.56 | serial; freeing the oldest version falls here too |
| The first wave: nonces, and most calls | 1.37 to 1.56 | |
| Later waves: a buy's second and third steps | 0.78 to 1.03 | |
| Joining and closing | 0.19 to 0.35 | serial |
| Hashing | 0.40 to 0.49 | |

We guessed that hashing gains so little from threads because its first 2,048 nodes are serial, or because a node is hashed on another core than wrote it. Commit eea422a8 has both switches. Neither showed:

| | Hashing, µs a call |
|---|---|
| as it is | 0.47, 0.40 |
| dealt out at 256 nodes | 0.44, 0.49 |
| each subtree to the fork that wrote it | 0.48 |
| both | 0.45 |

The waves alone take 2.2 µs or more, so 2.5 needs cheaper calls, and not only a shorter serial part. On one thread the profile is as flat as before: prefetching 9%, descents 15%, copying paths 6%, hashing and freeing 11%, the cells' code 12%.
