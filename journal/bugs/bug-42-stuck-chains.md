# Bug 42: chains that waited for a slow subnet made a tenant `Busy` towards healthy ones

The wrong answer is fixed. A delay is left, which no rule can end.

**How it showed.** Chains that went through a healthy subnet to one that was cut off used up the tenant's quota towards the healthy one, for all
its cells. Later steps towards the slow subnet did the same to every subnet, through rule Q4. Calls between healthy subnets were then told `busy`.

**Cause.** A full quota was taken as proof of trouble ([bug 39](bug-39-undeserved-busy.md)). And both limits were the whole tenant's, so they stopped cells that had no part in filling them.

**Fix.** `Busy` is said only for a subnet that is itself in trouble (rule Q2). Any other call without room waits, or is turned away with its nonce unused (Q6, Q7). The last quarter of the tenant's quota,
and the second half of Q4's overdraft, are kept for cells with less than their share in flight. These reserves are inside the limits, where an earlier fix had put the shares on top of them
([bug 71](bug-71-overdrafts-of-calls-in-flight.md)).

**Tests.** `starving_chains_through_a_healthy_subnet_leave_it_open_to_others`, `starving_later_steps_towards_a_slow_subnet_leave_the_others_alone`,
`later_steps_to_a_subnet_that_is_cut_off_leave_room_towards_the_others`, and `starving_chains_leave_the_healthy_subnet_open_even_to_the_cell_that_made_them`. The last shows that the call is not told `Busy`, and is served after the repair.

**A changed test.** The `starving` tests expected the bystander's call to return a count of 1. But in the first, the stuck chains have already added to that
counter, so no fix could have passed it. They now expect one more than the counter had. `Busy` still fails them.

**Cost.** One cell's clients can use only three quarters of their tenant's quota towards a healthy subnet, and seven eighths of the cell's own. Past that they wait.

On real processes, with a subnet cut off for 50 s under chains of two hops and a quota of 20, no call between healthy subnets is now told `busy`.

**What is left.** The cell that made the stuck chains has no room towards the healthy subnet, so its other calls there wait until the slow one is back, against promise B15.
`a_cells_call_to_a_healthy_subnet_does_not_wait_for_its_starving_chains` is expected to fail. Other cells wait too if the reserve is used up: by more cells with stuck chains than a quarter of the quota, by
chains that timers and sends began, by calls that have waited those 10 minutes or lost a turn (Q6), or by a burst of later steps that reaches Q4's bound.

**Why no rule can end it.** Let cell a on subnet A forward each call to cell h on subnet H. Cell h either replies, or forwards to subnet S, which is cut off for as long as we like. Let h choose by its own
store, which A cannot see, and let the calls be alike. Suppose that some rule served every call that needs only A and H, within some fixed time.

1. When A decides whether to send a call, its state is the same whether h will reply or forward. So it must send every call, whatever became of the earlier ones.
2. Let h forward them all. Each of those is a later step, which may not be refused (X43), and must run exactly once when S is back (P4). So H or A must keep each one.
3. Their number then grows for as long as the outage lasts, which breaks the bounds on memory (X49) and on the overdraft (P25).

So B15, read as covering these calls, contradicts X43, P4 and X49 together. Counting a stuck chain against the subnet that it really waits for does not escape this: it moves the count to Q4's overdraft, whose bound stops the same
calls a little later. Refusing h's forward would end the delay, but can cut a chain short after it has taken a buyer's money, which is worse ([bug 3](bug-03-chains-cut-short.md)). A tenant avoids the delay if its first
cell makes each call itself and asks `has_room`, as Gatehouse's wallets do.

**Independent attack.** The argument holds for the cell that made the chains. It does not show that *other* cells must ever wait: a quota for each cell, with none for the tenant, would spare them, at the price of a bound on memory that grows with the number of cells.
The wait had no end if the chains had none, which was bug 74.

## An outage that ended a call

**How it showed.** Once the far subnet had been cut off for 10 minutes, a call that needed only healthy subnets ended in a certified `OverQuota`, and used up its nonce. The tenant had asked for nothing beyond its quotas: an outage had cost a right answer.

**Cause.** The limit on a wait is for chains that never end ([bug 74](bug-74-calls-that-wait-for-ever.md)). [Bug 106](bug-106-buys-failed-in-a-long-outage.md) lifted it for outages of subnets that the cell had called itself, and concluded that chains stuck further on cannot be told from endless ones.
That was a wrong guess. A subnet need not know where a chain is, only whether any subnet is down, and it can ask them all.

**Fix (rule `waiting.outage`).** Once a call has waited 5 minutes, its subnet probes every other, and the limit is lifted while any is in trouble. This replaces bug 106's rule. `OverQuota` now also names the limit that was reached.

| Considered | Why not |
|---|---|
| No limit on a wait | Bug 74 again: with every subnet healthy, a call would never get its outcome (P9) |
| Probe all subnets whenever a call waits | Every rush would wake all n² streams |
| A notice from the next subnet that a chain is stuck | It changes the streams, and must be passed back along 16 steps |

**Test.** `a_call_whose_room_is_held_by_an_outage_beyond_a_healthy_subnet_waits_until_that_ends`.

**What is left.** If every subnet answers this one, and the chains still hold the whole quota for 10 minutes, the call fails and says so. That includes two other subnets that cannot reach each other.
And an outage anywhere prolongs a wait for chains that really never end.

## What another tenant forwards

**How it showed.** A tenant's chains went through a shop's cell and a healthy subnet to one that was cut off. What the shop forwarded for that tenant's other cells, to the healthy subnet alone, then went on at one call a block,
behind all the calls of the cell with the stuck chains. Of 100, 13 were served in the time that the control needs for all, and none if stuck chains kept coming.

**Cause.** A pace (rule Q10) counted every forward in flight as if it stood in the next cell's queue. And its line was in the order of arrival, so one cell's backlog was ahead of every other cell.

**Fix.** Forwards that are over a second or two old count only against *late* cells, which are those that have such forwards themselves. The others count against all of the tenant's cells together, and so do old ones past the first 256 ([bug 109](bug-109-cells-take-turns-at-a-flood.md)).
Calls of cells that are not late go past those of late ones, and the cells in a line take turns. The one call that goes on in every block is that which has waited longest, so a late cell is never shut out and circles cannot deadlock.
The rule does not ask why a chain is stuck, so it also covers a subnet that is only slow.

Ageing alone had been built, and failed: young stuck chains filled the pace as old ones had. Here the cell that makes them is late, and adds none that count.

**Tests.** `a_tenants_stuck_chains_do_not_slow_what_is_forwarded_for_its_other_cells`, `stuck_chains_that_keep_coming_do_not_slow_other_forwards`, `stuck_chains_of_more_cells_than_the_pace_has_places_do_not_slow_other_forwards` and
`chains_that_need_a_slow_subnet_do_not_slow_other_forwards` fail without the fix. `a_tenant_wins_no_longer_queue_by_having_many_cells` (139 calls with 600 cells, against 132 with one),
`a_cell_with_stuck_chains_keeps_its_turn_and_has_its_pace_back_once_they_end` and `paced_calls_that_version_7_left_go_on_and_leave_nothing_behind` guard it. It first showed in those tests, and has not been reproduced on real processes.

**Cost.** It changes what a block does, but no stream. Each forward in another tenant's chain, and its answer, writes a row (table 26). The ledger has two more maps, and a call that waits nine more bytes.
A tenant with many cells can have up to 32 more calls forwarded in every two seconds though none is answered, until bug 109's bound, beside the one in each block.

**What is left.** A cell that has made stuck chains is itself slowed to its turn at one call a block, in all that the shop forwards for it to that subnet. And a cell's first chains count for up to two seconds, so if
*new* cells keep making stuck chains, more than about 20 a second, the others are slowed as before. So they are if several cells have about 290 stuck chains between them.
`stuck_chains_of_ever_new_cells_do_not_slow_other_forwards` and `hundreds_of_stuck_chains_of_many_cells_do_not_slow_other_forwards` are expected to fail. The argument above covers all three: such calls look alike here, so to serve the good ones
a rule must forward all, until the quota is full and the same calls wait. A notice from the next subnet, that a chain has gone on to one in trouble, would put that off until then. It was not built, because it would also let a whole quota of
the other tenant's calls queue ahead of the shop's own at the far cell, which is [bug 72](bug-72-forwarded-floods.md).

**Independent attack.** The rule let cells that took turns make a queue without end, which is bug 109. Random stories with ten cells of two tenants, leaps of time, and the cells' paces erased midway as an upgrade would leave them,
found no panic, no replicas that differed, no call lost, doubled or out of order, and no row left behind. The argument holds, but shows only that such calls must wait once a quota is full. That they are slowed far sooner is a choice, made to
protect the shop's own users. A later answer from the same next cell would prove that an old forward has left its queue (I1), and could raise the bound. That was not built, since an answer does not say which forward it is for.
