# Bug 2121: a tenant stayed stuck for the whole outage of a subnet that it never used

**Found by** the tester of the fix for [bug 1840](bug-1840-an-unused-subnets-outage.md), on real processes. In version 14 the same calls hang in any outage.

**How it showed.** Subnet 2 was down, and a tenant's circle of calls between subnets 0 and 1 was answered in 11 s. Subnet 1 was then paused for 10 s while the tenant called it.
Those calls ended, but the same circle now had no verdict in 45 s. It ended when subnet 2 came back.

**Cause.** A subnet that saw any outage reported all that it knew, its peers' reports included. So two that saw the long outage repeated to each other the bits of the short one.
Reading the code showed a second way: a subnet that fails cannot take its last report back, however old that is, and its peers went on believing it.

**Fix.** A subnet reports a tenant only for a reason in its own state: chains towards a subnet in trouble, or calls in the cells of a tenant that is stuck. The report of a peer in trouble is ignored.

| Also considered, by reasoning | Why not |
|---|---|
| Make a report without reading the peers' at all | A tenant whose calls wait at a host that is stuck on another subnet would not be known as stuck at home. It would overdraw for the whole outage, which is bug 1504 |
| Tell no peer what follows from its own report | The same, if that peer is the caller's home. A loop of three subnets would remain, too |
| A count of hops for each bit, as in distance-vector routing | It would also end what is left, but takes up to 64 more bytes for each report. Not built |

**Cost.** No format changes. A subnet that is cut off from the reporter no longer learns its bits through a third. In that double fault, a stuck tenant gets free turns, up to `waiting.ceiling`.

**Tests.** `a_tenant_is_stuck_no_longer_than_the_outage_that_stopped_its_calls` and `the_last_report_of_a_subnet_that_is_down_keeps_no_tenant_stuck`. Two drafts of the first passed without the fix, because a head gets the report only when it is next written.
The random call graphs had one outage each. A draft also cut subnet 1 off for 8 s under load, and its first story lacked 80 effects, both before and after the fix. The draft was wrong, since a call without room towards a subnet in trouble may fail as `Busy`. Where some have, `a_short_outage_within_a_long_one_holds_up_nothing_once_it_has_ended` demands instead that nothing of that tenant's still waits.
Its 20 default stories pass without the fix too, so only the two tests above guard against this bug.

**What is left.** Let two tenants' calls wait at each other's cells, on two subnets, while an outage stops one of them. Each is then stuck because the other is. If a second outage overlaps the first, they wait until that has ended too.
`two_tenants_that_wait_for_each_other_are_stuck_no_longer_than_the_outage_that_stopped_one` is expected to fail.
