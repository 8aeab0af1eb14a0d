# Previews again, at half the price

**Current.**

**The problem.** A message takes five trips from one subnet's block to another's maker, and a buy's way there and back takes a whole number of rounds: four or five.
[Previews](fewer-trips.md) make that four trips, and so three rounds or four. They were [removed](a-rounds-cost.md#previews) for costing 17 messages a stream and round. Thirteen of those were the maker's requests.

| Option | Verdict |
|---|---|
| Keep all subnets on one beat | Always four rounds while a crossing takes just under two. With the vote to confirm it takes just over two, and a buy then has six. On a shared machine all nodes would also want the processor at once |
| A maker waits for a slice that it knows to be coming | It needs one message. But it adds up to a trip to every hold, and to the rank delay |
| Endorse with f + 1 signatures | It saves no trip at equal distances, and would prove less than a certificate |
| **Ask only the partner, who passes that on with its next vote** | Chosen. The request also names only the blocks that credit would bring too late, so about half of all blocks are signed for |

Only the last was built. A stream's previews now take about 8 writes a round, by calculation.

## What it gains

In the simulator's counts a buy takes 17.7 trips at least, 20.1 at the median and 24.5 at p99. Without previews the last two were 23.3 and 28.1.

On real nodes, `--pace-ms 51` switches previews off, which also adds about 5 ms to a buy. Each cell has a buy's median and worst-window p99 in ms, and the replicas' cores.

| | With | Without |
|---|---|---|
| `--subnets 3 --scale 0.03`, on a busy machine with priority over its other work; 7d76ac8a | 346, 426; 4.8 | 371, 453; 4.4 |
| the same, asking a step sooner | 348, 423; 6.1 | 367, 455; 5.9 |
| `--subnets 4 --scale 0.25` on a separate machine with slow signatures, in turn with 380d465d; bc7793b9 | 427, 522; 15.3 | 427, 517; 14.7 |
| another seed | 434, 527; 16.2 | 430, 529; 15.7 |
| a third, where the host withheld a core from the run without | 425, 554; 15.2 | 468, 707; 17.4 |
| `--subnets 4 --scale 0.1` there, asking a step sooner. The host withheld 1.5 cores from the run without | 367, 462; 10.0 | 432, 542; 11.9 |

**So previews take about 25 ms off a buy where nodes have cores to spare, and we found nothing on a machine whose 16 physical cores were full.** They cost 3% to 9% of the CPU at these loads, and stop once the pace stretches.
We guess that on the full machine a block's execution ended too unevenly for the window, which therefore now widens with the deviation of the round trip. That was not measured apart.

**What we got wrong.** At first a maker asked as it entered the round before its own. In 27 of 157 useful previews only the partner had then signed, and we take it that its last vote before that block had left already.
Asking a step sooner left 2 of 21, and did not move the p99. The aim of 14 trips also needs calls to go straight to the maker, which is [not built](fewer-trips.md#what-failed-or-was-left).
