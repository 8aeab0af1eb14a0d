# Bug 400: under overload, a busy cell's accepted calls waited for seconds

**How it showed.** In the first whole run of `drill overload` on a quiet machine, a call had its last verdict 9.2 s after `Accepted`. The line allows 4 s.

**Cause,** found by reading. A cell with a backlog had one turn of 250,000 gas, and then waited until every cell with a new call had run (G2). A block accepts calls until the tenant's backlog is half a block, and does not ask whose that is.
So under overload, the calls to idle cells filled each block, and the whole backlog stood still in the hot section's inbox. A turn runs about ten messages, and that inbox takes 4,000.

| Option | |
|---|---|
| Accept less, so that blocks have gas to spare | Estimates err, so blocks would not be full. Not built |
| Run every backlog before any new call | Whoever floods one cell would delay all of the tenant's others by up to three blocks. Not built |
| A turn in proportion to the cell's backlog | The end of a backlog would drain ever more slowly. Not built |
| Long queues get a quarter of the tenant's gas | Built (6c018f99). The longest wait fell to 4.8 s, on a slower host. Bursts of retries bring the hot section more than half a block |
| **They get half** | Chosen (`backlogs.drain`). The rule does nothing while no backlog is left over |

**What it costs.** Beside a flooded cell, the same tenant's other cells have half of its gas, where they had nearly all.

**Test.** Execution's `a_busy_cells_backlog_drains_while_calls_to_idle_cells_fill_every_block`.
