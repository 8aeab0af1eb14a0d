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
that reloads all before each block had the same roots. The places of calls whose answers were lost are never given back, so the operator may have to raise a quota.

**Still open.** `a_call_whose_answer_a_restore_lost_gives_back_its_place` shows those places, and is expected to fail. No fix has been built. Calls in flight are only counted, so nothing says which were lost. `realign` could zero the counts, but that visits every cell
in one block, and an answer that still comes would then free a place of a call within the subnet, since `vacate` falls back on those.
