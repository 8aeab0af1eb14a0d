# Bug 74: a call that waited for room could stay `Accepted` for ever

The fix for [bug 39](bug-39-undeserved-busy.md) made it, and an attack on that fix found it.

**How it showed.** Seven of a cell's eight places towards a healthy subnet were held by chains that did not end. A client's call that needed one got no last verdict, and nor did its later calls to that cell, which needed none.

**Cause.** Only room, or trouble at that very subnet, ended a wait. But a chain need never end: its callee may be another tenant's, or a restore from a backup may have lost its answer.

**Fix.** After 10 minutes of running time a call waits no longer (rule Q6). It takes any room that the quotas have, reserves included, and otherwise fails as `OverQuota`. So no call is failed below a quota, and none is told `Busy` for a healthy subnet.

**Test.** `no_call_waits_for_ever_and_none_is_refused_below_the_quota`.

**Cost.** Eight bytes for each call that waits. In an outage of over 10 minutes, calls whose chains will be stuck use up the reserves too, so the other cells can lose their share ([bug 42](bug-42-stuck-chains.md)).
Keeping the reserves would have meant failing those calls below the quota.

**Independent attack.** The limit also failed a buy that only waited for an outage to end, which was [bug 106](bug-106-buys-failed-in-a-long-outage.md).
`every_call_that_is_accepted_after_a_restore_ends_though_lost_answers_hold_room` restores and realigns a subnet while calls wait, are paced or hold authors' parts. Every later call ended, and a twin
that reloads all before each block had the same roots. The places of calls whose answers were lost were never given back.

**Those places (rule `realign.write-off`).** Calls in flight are only counted, so nothing says which were lost. A lost chain also holds places on subnets that never dealt with the restored one.
So a realignment's time spreads through the streams' heads, and each subnet then writes off all that it has in flight: tenants' counts at once, and 128 cells' in each block.
A cell's counts move to its list of calls that count against no quota. An answer frees a counted place first, so what stays on that list is exactly what was lost.

| Considered | Why not |
|---|---|
| Zero the cells' counts | A deleted cell would go, or an upgrade drop a handler, before an answer that was not lost. That answer would also free a place of a call within the subnet |
| Only the counts between the two subnets | It misses the chain's earlier cells |
| Write off when a cell is next opened | Every cell's row would need the time of its last write-off |
| A row for each call, or a census of all return stacks | The first costs every call a write, and the second needs a snapshot of all subnets |
| Write off whatever is 10 minutes old | Chains that never end would then have no bound |

**Tests.** `a_call_whose_answer_a_restore_lost_gives_back_its_place`, `a_lost_chain_gives_back_its_places_on_every_subnet`, and as a guard `a_deleted_cell_still_awaits_a_call_that_was_written_off_but_not_lost`.

**Cost.** Eight bytes in a stream's head. After a realignment a tenant can have twice its quota in flight, until its cells have next been idle. A million cells take about 7,800 blocks to visit.

**What is left.** A cell awaits a lost call for ever, so its answer handlers' types stay fixed, and if it is deleted its storage is not freed. A lost forward for another tenant stays in its pace (`quota.paced`).
`a_deleted_cell_goes_though_a_restore_lost_its_call` is expected to fail.
