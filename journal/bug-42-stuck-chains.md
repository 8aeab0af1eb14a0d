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

**What is left.** The cell that made the stuck chains has no room towards the healthy subnet, so its other calls there wait until the slow one is back, against promise B15, or fail as `OverQuota` after 10 minutes ([bug 74](bug-74-calls-that-wait-for-ever.md)).
`nor_does_that_cells_call_to_the_healthy_subnet_wait_for_them` is expected to fail. Other cells wait too if the reserve is used up: by more cells with stuck chains than a quarter of the quota, by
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
Stuck chains that another tenant forwarded also fill their pace (rule Q10), so what it forwards to that healthy subnet for the first tenant's other cells goes on at about one call a block.
`nor_do_a_tenants_stuck_chains_slow_what_is_forwarded_for_its_other_cells` is expected to fail. The argument does not cover that.

**An attempt that failed.** Each paced step carried its time in the way back, and stopped counting after 5 s. That passed the test above, in which the stuck chains come in one burst. But in an outage they keep coming. With ten a second,
none of the other cell's 100 calls was served in the time that the control needs for all: young stuck chains fill the pace as old ones did, and the other cell's calls join the same line. It also changes the format of streams, so it was not kept.
`nor_do_stuck_chains_that_keep_coming` is that case, and is expected to fail. Left to try: a pace and a line for each calling cell, or a notice from the next subnet that a forward has left its queue.
