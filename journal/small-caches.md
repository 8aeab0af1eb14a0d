# A small cache and long rounds

**Partly replaced:** the sweep that evicts is now [two queues](eviction.md).

## The problem

State, Links and World [collapsed together](together.md), with 42 MiB of cache for 0.5 GB. We had guessed that prefetched rows were evicted before their block ran.

Two nodes on one machine show it, if each gets a 13th of the reads: the trace of `onsale --subnets 1 --scale 0.125 --users 1750000 --cell-kib 100` with a round trip of 220 ms, played with `--live --cold --memory-mib 42`.
The trie then held 55 to 85 MB, with a budget of 44. A call leaves about 5 KB of unsaved nodes, and a version cannot be saved until it is certified. So what could not be evicted was over the budget by itself, and two rules made that worse:

- Every saved node was evicted as soon as the sweep had passed it twice. Execution read a sixth of all records itself, one after another.
- `flow.checkpoint` stopped execution during each checkpoint, and one was nearly always under way.

Slower blocks are larger, so each of those fed the other. What is in flight depends on the load and the round, and does not shrink with the state as the cache does.

## Options

| | Verdict |
|---|---|
| Give the test more cache | The target fixes the ratio, and a small node would still collapse. |
| Sweep slowly while memory is crowded | That was the old rule. It only makes the overshoot proportional. |
| Always leave saved nodes as much memory as unsaved ones | One line, but a "cache" of 42 MiB would then hold 140, and flatter the test. Not built. |
| **A write buffer outside the budget, and a reservation on each prefetched leaf** | Chosen (`state.memory`). Checkpoints fall due as before, so the buffer holds only what is in flight, and is no hidden cache. |

The reservation is the byte that already marked a node as used. The two were measured only together.

## Figures

Each row is one run on a busy machine, of 20 s for the first and 12 s for the others. All passed the checker.

| | Width | Holds: median; worst p99, ms | Records that execution waited for, a second | Read, MB/s |
|---|---|---|---|---|
| 2aa230a9 | 4 | 12,208; 28,346 | 2,000 to 16,000 | 135, for under half of the calls |
| with [checkpoints off the thread](checkpoint-thread.md) (889935ff) | 4 | no better: the same rate of messages | 8,000 to 13,000 | the same |
| and this page's rules (6fbfd915) | 4 | 1,003; 1,857 | 1,400 | 155 |
| the same | 8 | 936; **1,197** | 1,700 | 156 |
| and no read-ahead by the system (a1e9acd6, with others' changes) | 8 | 963; 1,268 | 1,800 | **108** |

Peak memory did not rise with the new rules: it was 450 MiB before, and 446 to 453 after.

**A block's gas does not grow with the round.** A cold call here costs about 370,000 gas, so five blocks a second at a width of 4 are full. That is why the width matters, though the threads were not busy.

**What we got wrong.** We took the cache for the whole cause. But with a width of 8 and a quiet machine, the old build does not collapse either. These ran in turn on a separate 32-core EPYC VM, for 15 s, on the seeds 54101 to 54103:

| Width 8 | 2aa230a9 | 6288853e |
|---|---|---|
| a hold's median, ms | 905; 900; 925 | 869; 879; 903 |
| its worst p99 | 1,124; 1,107; 1,298 | 1,042; 1,067; 1,143 |
| read by a node, MB/s | 174; 175; 181 | **114; 116; 115** |
| its cores | 1.88; 1.92; 2.08 | 1.76; 1.87; 2.10 |

So a collapse needs full blocks. The rate is then a fixed number of calls for each block, and whatever slows a block lowers it. The old cache did that, and so does anything else that lengthens a round.

## Fewer bytes for a read

The system read ahead whenever two pages of a segment were neighbours. Segments are now opened for random reads. Scans and scrubs ask ahead by themselves while leaves lie end to end, and pieces of snapshots ask for a level of a subtree at a time.

A call still takes about three pages' reads. It finds an account, a live row and sometimes a nonce, so by calculation two of those are leaves, which no cache of a twelfth of the state can save.
Keeping branches for longer than leaves was reckoned at half a level of the trie, since the sweep already gives them two thirds of the memory, and was not built.

## The write buffer was too large for small budgets

At four times the budget it broke two tests of real processes: a node with 64 MiB that ran in 123 needed 357 to replay its log. Withholding the buffer over 16 heights past a certificate (7ab4e47e) fixed a subnet of four, but a lone node certifies as it replays, and needed 281.
The buffer is now a quarter of the budget, and that node needs 199. The default budget keeps its 192 MiB. **The runs above with small budgets had the larger buffer, and have not been repeated,** nor has [the run of the three lines](together.md).
