# Fewer steps for each message

**Current.**

## The problem

In half of the launch the state's thread took 19 µs of a node's 55 for a call, against a floor of 7. The trie had about half of that. Routing, the sandbox and the cells' code had the rest, and the
aim was to halve their part. **That was missed.** The changes below save the thread 14% in the benchmark. Those to the node's program save 9% in a real sale.

## Measuring

The execution benchmark had one subnet, so it had no streams, and its caches were warm. It now plays several in turn, with passes. With `-- 0.5 12 150 1 5 1 1 0 8` it took 16.7 µs a call, and its profile
matched the thread's in a sale, function by function.

All variants replayed the same recorded blocks, as processes that shared one core of an EPYC VM at a load average of 50 to 150. Their CPU times were compared. Two copies of one build differ by up to 1%, and now and
then by 3%. Each variant printed its last root, so a change that should alter no result was seen not to. Callgrind counted instructions.

| For one call, which is 1.7 messages | Instructions before |
|---|---|
| The trie: about 9 reads, 4 writes, 8 prefetched keys, sealing and freeing | 17,500 |
| Routing, the runner and the sandbox's host | 19,000 |
| The cells' machine code | 11,000 |
| Hashing | 5,000 |
| Copying and filling | 5,000 |

That is about one instruction a cycle. We had expected a few waits for memory to stand out, but time followed the count of instructions in most functions.

## What we kept

| Change | Gain for the thread | |
|---|---|---|
| Steps that did nothing were removed, and stores are marked with less code | 8% (one run of 15.6 µs, against 17.0 and 17.1) | These were not timed apart. See the next table |
| A section changes its page in place, a run of seats at a time | 2 to 3% | 2,600 fewer instructions, and 1,250 less gas. It parsed the page into two lists, and searched both twice for each seat |
| The SDK's encoder keeps its length in a local, and `caller` needs no reader | not seen in time | About 500 instructions, and 310 gas |
| The prefetcher does not sort its keys | 3% (four runs) | Neighbours with one head go down as one, from the lowest node that all share. It sorted all keys, and searched each group at every level |
| A block's calls are prefetched one at a time, and the first ones too | 1% and 0.6% | Both are at the edge of the noise. Asked for 32 at a time, passes still missed the cache |
| A handler is guessed from a table | 1% (four runs) | A binary search waited for a cache line at each step |

| In the first row | Instructions saved |
|---|---|
| A store to a constant address marks its chunk with a constant. Any other reads the dirty bits last, since they took the register that the shift needs | 950 |
| Accounts remember the last search. Messages stay in place while they are checked. Empty lists are not drained, or maps made. Calls in flight keep their total. A module is found by eight bytes of its hash. A queued call does not share its pass. Slices keep their buffers | 4,300 |

No row, message or price has changed. A cell that is built again uses a little less gas, and a deployed one uses the same.

**On real nodes,** version 19 as it began ran on two nodes of each subnet, and the same with these changes on the other two (`--subnets 8 --nodes 4 --scale 0.25 --seed 7`, one run). All had the new cells.
The thread took 18.1 µs a call against 19.8. A quorum needed both kinds of node to agree on every root, and the record passed.

**On other loads,** old and new ran side by side three times. These are µs of CPU for a call in the benchmark.

| Load | Arguments | Before | After |
|---|---|---|---|
| Four calls a block | `0.02 30 30 1 5 1 1 0 8` | 56.8, 49.0, 58.6 | 53.7, 46.7, 54.8 |
| Half of the calls to one cell | `0.1 20 100 1 5 1 1 3000 1` | 8.3, 8.8, 8.3 | 7.1, 7.7, 7.0 |
| Width 4 | `0.4 5 80 1 1 4 4 0 1` | 11.4, 14.5, 14.7 | 9.5, 13.6, 12.2 |

By the first row a block with seven streams costs about 0.15 ms by itself, which is 2% of one in half of the launch. So we left that alone.

## What did not pay

| | Result | |
|---|---|---|
| **Cranelift in place of Winch** | 3% (one run) | We had guessed half of the cells' 12%. Winch's code is long, but runs many instructions a cycle. So a second compiler for hot modules is not worth [its risks](loading-modules.md) |
| **Accepting 32 or 96 calls at a time, and running their cells at once** | 2% slower (four runs each, from −1 to +6) | [We had expected](call-cost.md#what-is-left) 5 to 10%. The second visit to a cell is prefetched already |
| Not ending a run of gas at a branch that can only trap | 50 of 314 updates, or 0.3% of the instructions | It would change every module's gas. Most of Rust's error paths free memory first, or return |
| Searching a bucket by the word after its keys' common prefix | 0.5% | |
| A predictor of keys that lasts from block to block | 0.1% | |
| Delivering a slice's messages in the order of their cells | 0.1% slower | |
| Running all woken cells in the order of their numbers | 0.4% | It would also put new calls ahead of work that is under way |
| Guessing for 4, 8 or 32 cells at a time, in place of 16 | within 2% | |
| Prefetching leaves into the second-level cache | 3 to 5% slower | |
| A buy reads its account last, so that the write finds the way there | 0.3% | |

The second, third, fourth and fifth are in the history, in the commits "Try accepting a few calls at a time, and running their cells at once", "Do not end a run of instructions at a branch that can only trap" and
"Try three ways to make lookups cheaper". The others were switches of a line or two.

We also took out what was there, to see whether it still pays:

| Without | The thread takes |
|---|---|
| prefetching the keys that cells are expected to use | 14% more |
| prefetching cells' rows and nonces for a block's calls | 5% more |
| saving a cell's row as soon as its inbox is empty | 4% more |
| asking for a leaf's lines again at the end of a descent | 1.4% more |

## What stands in the way

With these changes and the trie's, the benchmark's thread has the trie at just under half, hashing at 5%, the cells' code at 10% and copying at 7%. The rest, about a quarter, is spread over some 150 functions of routing and
the sandbox, and the largest has under 2%.

We found no row to remove. A call writes its nonce, its cell's row for the `seq`, and the cell's data, and clients read all three. Those lie in three leaves of up to 1 KiB, each of which is copied, hashed and later freed.
Smaller leaves, or a `seq` that shares a leaf with the data, would change every root, and need the whole state to be migrated. That was not tried.
