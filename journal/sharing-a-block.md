# Which calls a block accepts

**Current.**

## Estimates by method

**The problem.** A cell had one moving average of its messages' gas. The `enrol` calls that load a wallet cost hundreds of times what a buy does, and the average falls by only an eighth with each message.
So for the first 9 s of a sale of four million users, about 7,000 calls a second were ordered and then turned away, while execution was 20% busy.

**The choice.** A cell remembers three methods and a tenant 16. A cell that has not run a method takes the tenant's figure for it, if that is below its own average. One call anywhere thus corrects all the wallets.
It costs 24 bytes in each cell's row. In `costly_calls_of_one_method_do_not_throttle_the_calls_of_another`, a block accepts all of 1,000 cheap calls to 100 cells whose averages are 5,000,000.

| Not built | Why |
|---|---|
| Leave the owner's calls out of the average | An owner's own load would then pass every limit, and a stranger's costly method would still throttle the cheap ones. |
| One table for the tenant, and none for a cell | One method may be cheap in most cells and costly in one. A flood at that one would be taken at the cheap price. |
| Expect nothing of a method that the cell has not run | Three calls of made-up methods would push the costly one out, and let a whole block of it in. |

## One fair pass

**The problem.** Three rules decided it: U2's limit on a tenant's gas, U7's share for each author, and U8's reserve, a second chance for lightly loaded cells. They kept four budgets for each author, and tried a call up to
three times. They also let in three quarters of a block of *first* messages whatever the backlog. A buy has two more, so under overload the backlog grew until the tenant was congested, at six blocks.

**The choice.** One rule, `calls.share`. Authors take turns, and each offers its calls by *rank*: the work ahead of the call in its own cell. A call to an idle cell is first whatever was sent before it, so it needs no reserve.
What this block's slices and timers have delivered now comes off the budget, down to a quarter of a block. So chains under way go before new ones.
We first let the backlog too take it down to a quarter. Three tests of congestion and of full inboxes then failed, since their loads no longer got in, so a backlog alone still leaves half.

| Worked through, and not built | Why not |
|---|---|
| Plan the whole block from estimates, and then accept in the block's order | The plan would count calls that never run. Anyone could then send an honest node early calls, and use up its share or raise a liar's. |
| Sort every call before accepting any | Each cell's rows would be fetched twice. Calls of the first rank, which are most, are therefore taken as they come, up to an equal part of the budget. |
| One rank for a cell across all authors | A liar's batch that came first would put every honest call to that cell last. |
| Stop everyone once the budget is spent | Four calls of 19,000,000 spend half a block, and the authors after them would get nothing. So one clause of U8 remains, and has a test. |

**Cost.** One busy author no longer gets a reserve on top of its share, which is a fifth less when no other author is busy.
