# Gas for long rounds, and prefetching for streams

**Current.**

## The problem

A block had 150,000,000 gas however long its round. A cold call costs about 370,000, shared between a subnet's groups, so at a width of 8 a block held about 3,000.
At the World's sites with lossy links a subnet made 1.6 blocks a second, and [answered 5,000 of 7,500 calls](together.md#asking-again) while execution idled.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A larger constant | Every subnet's full blocks would take longer, and so would every call behind a hostile tenant's |
| Gas in proportion to the time since the parent, and nothing else | It feeds on itself. A node that `flow.checkpoint` slows rests 667 ms after a full block, which would earn the next three times the gas. Six such blocks would take 12 s, where 4 are allowed. Slow machines would do the same |
| Charge less for the disk, since it is prefetched | A handler can outrun its dry run, and then reads one row at a time ([bug 44](bugs/bug-44-unpaid-disk.md)) |
| Gas in proportion to the maker's round trip | A far or delayed maker and its voters would disagree, and lose rounds |
| **The maker asks, voters may refuse, and execution grants only what the time since the parent has earned** | Chosen (`gas.long-rounds`) |

A node wants more gas only while rounds are long, blocks use their gas, its execution idles, and its checkpoint is not late. A block that asks for more needs the vote of an honest node that sees all that too, by wider margins.
So liars cannot enlarge the blocks of a near, a slow or a slowed subnet. Elsewhere they get what an honest maker would: at most 750,000,000 for each second, where a near subnet's blocks allow four times that.
A date ahead only borrows from the next block. Calls that a block accepts beyond its gas are bounded as before, so it leaves no larger backlog.
Checkpoints fall due by the gas and time of a replay, and not by blocks, so a restart's replay grows by at most the blocks in flight.

## What we got wrong

The first version took a moving average of each block's execution time over its own round, and wanted 60% or less, also over the last two blocks. Rounds at the World's sites vary from 100 to 1,000 ms, and a short one after a long one looks fully busy.
On 39 machines 21 of one subnet's 93 busy blocks ended at the usual limit. Replaying their makers' logs, that rule explains about 15. The ratio of the two sums was under 0.7 for all 21, and is now the rule.
We guess that the other makers were waiting for a checkpoint.

## Streams

Dry runs covered only clients' calls. A buy across subnets has two more steps, each in a block's stream slices, and execution read their rows one by one. A reading thread now decodes those slices, and dry-runs their calls and answers with the same gas for each.
A liar can name old slices, but they are certified, and a block's bytes bound them. In the test, execution waits for under a tenth of the records that it did.

## What they gain

`onsale --subnets 2 --nodes 2 --scale 0.07 --users 980000 --width 2 --rtt 500 --cell-kib 100 --memory-mib 12 --live --cold --seconds 15`, once each on a busy machine. The two changes were timed only together.

| Median; worst p99, ms | 57905c5c | 660d23a9 |
|---|---|---|
| hold | 2,015; 6,245 | 1,890; **2,315** |
| buy | 4,307; 7,983 | 2,316; **5,352** |

[together.md](together.md#version-13-the-question) has the runs on 39 machines.

**Left as it was.** `assured_gas` does not grow with the round. So beside another tenant that has work, a tenant still stops at its assurance in each block (`gas.end-early`).
