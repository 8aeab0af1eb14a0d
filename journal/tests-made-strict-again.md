# Fault tests that had become looser

**A record** of a review of the fault tests, and not a decision.

A review of [the changed tests](changed-tests.md) found nine that demanded less than at 34bf4dbb, or ran under easier conditions.

| Test | What was looser | Now |
|---|---|---|
| the simulator | Its nodes had no write buffer | They have the shipped one |
| the seeds that once failed | Handovers and widths changed their stories | A test already ran them without those. It now leaves out the write buffer too |
| `soak`'s `age` | It stated 256 MiB, which is easier for memory and harder for the disk | `age` states the default again, and `age-full-cache` keeps the 256 |
| `overload` | A node could use 3,072 MiB | The subnet states 512 MiB, so the limit is 1,536 again |
| `hostile`'s `replies` | It lost its bound on the bytes of replies | **Not restored** |
| `storms` | Buyers shared their checks of certificates, and had no priority | In this drill they compete for CPU again. Sales are as they were |
| `onsale` | A call that ran unheard did not fail it | It exits with 1, and `report.json` has `unheard_calls` |
| | It picks its own width and memory | **It still does,** but a new test shows that the launch gets the defaults. `--width 1 --memory-mib 2048` gives them to any sale |
| `counts::` | A buy could add 0.2 polls | 0.17 again. It adds 0.134 |
| a busy stream | Previews could cost 15 messages a round | 13, for a measured 12.1. **The old bound would mean removing [previews](previews.md)** |
| `…away_for_45_s` | It passes near its limit, by luck of timing | **Unchanged.** Its limit never moved, and its twin of 80 s still shows [bug 149](bugs/bug-149-behind-a-busy-subnet.md) |

Only the short forms of the three changed drills were run, since the machine was busy.

## The write buffer

Each caller of the replica chose the buffer's size, and only the node's chose one. Copying the node's formula into the simulator would let the two part again, so the replica now works it out from the budget.
A test can lower it through `TestLimits`, which the controls do, to keep the seeds that are known to show them.

One story failed with the buffer: `retained_heights_outlast_writes_that_outrun_the_checkpoints` took over 18 MiB, for a budget of 16 and 2 of slack. Rule `state.memory` allows it 4 more.
Raising its limit alone would have been looser. So the stories that bound memory run twice: as before, and with the buffer, whose size the three in `cold_states` then add to their limits.

With the buffer, 300 new seeds from 167,000,000 and 80 ordeals from 167,100,000 all passed.

## A bound on replies that cannot fail

The old bound was the tenant's quota, and [that rule is gone](outcome-bytes.md). We tried a simulated flood that asked one cell for 128 MiB of replies in a second, against the 64 MiB a second of `outcomes.bytes`.
It got 13, presumably because one cell's gas runs out first. Such a test would pass without the rule, so we dropped it. `replies_are_bounded_by_running_time_however_quick_the_blocks_are` remains the only test of that rule.

## Why `slow-subnet` may have missed

At 7789a83c, on 22 cores, holds that did not need the slow subnet took 2,886 ms. Either one subnet can slow another, or the 52 nodes were short of CPU. Simulated nodes have processors of their own, so we played the drill's faults there:
all nodes of one subnet of four stop for 90 ms in each 100 for 15 s, and are then cut off until calls are refused as `Busy`. These are the longest waits of calls that do not need it.

| Nodes in a subnet | Calls a second | Quota | Hold, ms | Buy or gift, ms |
|---|---|---|---|---|
| 4 | 800 | 130 | 230 | 630 |
| 13 | 2,400 | 400 | 240 | 640 |
| 4 | 12,000, as in the drill | 2,000 | 190 | 690 |

The first is now the test in `slow_subnets.rs`. So we found no coupling in consensus, streams or quotas. The drill's own holds have [followed the machine](slow-subnet.md): 290 to 393 ms with 32 cores to itself, and 919 and 7,770 on busy ones.
Our best guess is a shortage of CPU. That is not proven: the story has no reads, sockets, connection pools or Gatehouse cells, it does not explain why mean waits rose during the throttling, and we did not have that run's record.
