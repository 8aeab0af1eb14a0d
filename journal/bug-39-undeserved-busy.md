# Bug 39: buys got a certified `busy` with no fault anywhere

This is fixed for the shipped quotas and Gatehouse's layout. One case is open.

**How it showed.** On four subnets of four, everyone bought in one section at 60,000 calls a second. Between 10,000 and 86,000 buys were refused
as `busy`, which uses up the nonce and breaks promise P18.

**Cause.** Each source admitted calls as fast as it could run them, and one destination had to run those of all sources. Nothing slowed
admission as the calls in flight piled up, so the first sign was a full quota.

**Fix.** Rule Q6. From three quarters of a quota, a cell that has calls in flight to that subnet takes no new calls: they are turned away as
`Overloaded`, with their nonces unused, and admission refuses them too. This lasts only while the subnet is heard from, which means that one of its
headers that is under 2 s old has moved a stream. A subnet that is cut off or slow falls behind by that measure, so the hold ends, the quota fills,
and only the calls that need that subnet are told `busy`. 
A cell with no call in flight is not held back, since it may never make one, and holding back a whole tenant would be bug 41 again. So in a *rush*, which is while answers
come and find the tenant's quota nearly used, a client's call that was accepted may overdraw that quota, by up to seven eighths of what rule Q4 allows. Its cell is held back from then on.

Two limits keep the hold from becoming a way to starve a cell. It ends when the calls in flight have not moved for 3 s, so calls that are never
answered cannot keep it up ([bug 75](bug-75-held-back-by-stuck-chains.md)). And it is off for 10 s once a quota has been filled towards a subnet in trouble, since a slow subnet is heard from now and then.

**Tests.** These fail without the hold and pass with it: `a_rush_on_one_cell_is_delayed_and_never_busy`,
`nor_is_a_rush_that_fills_the_quota_before_the_first_answer`, and in the simulator
`a_rush_on_one_cell_from_three_subnets_is_delayed_and_nobody_is_told_busy` (2,257 of 9,000 were not served). Three more test that the hold ends. The
gauntlet's trial `rush` is the trace that first showed the bug, followed by some gifts.

**A changed test.** `no_storm_loses_repeats_or_reorders_anything` submitted every call once more at its end, and expected none to be turned away.
With its quota of 12 some are now delayed, so it sends those again whose senders were told to. It checks what it did before.

**Cost.** A held cell delays all its callers, also those who need other subnets, because where a call will go is not known until it has run. That
lasts while the rush does, and for up to 2 s after a subnet is cut off in the middle of one. A subnet that is slow, but under 2 s behind, cannot be
told from one that is much wanted. The rows of cells, tenants and the subnet are longer. The overdraft of a rush is a new exception to promise P25, though within the bound that Q4 already set.

**What is left.** One burst can fill a quota of under about 1,400 calls before any answer has come: `nor_is_one_burst_that_is_larger_than_a_small_quota` is expected to fail.
Until an answer is due, a sound subnet cannot be told from one that is cut off, towards which the tests of promise P25 demand `Busy`. Ending it needs accepted calls to be undone and
kept, in order, until that is known. That was not built.

**Independent attack.** A rush through as many cells as the quota has places was still open, with 1,072 of 3,000 calls told `busy`. The overdraft above ends it:
`nor_is_a_rush_through_as_many_cells_as_the_quota_has_places` failed without it, and now passes with 250, 400 and 800 cells. The hold had also made bug 75.

A second attack found that the overdraft could reach Q4's bound. If the subnet then failed, the cell was told `busy` towards every other subnet until it came back. A rush now stops an eighth short of the bound, and calls beyond
that are `busy`. `what_a_rush_overdraws_towards_a_subnet_that_then_fails_leaves_the_others_open` failed without that and passes with it. Later steps can still use up the rest, as Q4 says.
