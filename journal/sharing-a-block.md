# Which calls a block accepts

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
