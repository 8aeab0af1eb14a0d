# Bug 106: in a long outage, a buy that needed only healthy subnets failed

The fix for [bug 74](bug-74-calls-that-wait-for-ever.md) made it, and an attack on that fix found it.

**How it showed.** Gifts went to sections on three subnets, and then all went on to a wallet whose subnet was cut off. That overdrew two whole quotas, which leaves no room towards any
subnet (rule Q4). A buy waited for 10 minutes and then failed as `OverQuota`, which a sale never allows (P16). At the default quotas it takes 72,000 gifts of one wallet in flight at once, or 144,000 of one subnet's.

**Cause.** The limit on a wait was meant for chains that never end. It took an outage for the same, though that can be seen when the tenant's own calls are to the subnet in trouble.

**Fix.** A block notes the time if a cell with calls that wait, or its tenant, has overdrawn towards a subnet in trouble. For 10 minutes from then, no call of that tenant's is failed for
its wait, which gives the backlog time to drain. An overdue call still takes any room within the quotas.

**Test.** `a_buy_that_waits_only_for_an_outage_to_end_is_not_failed_however_long_that_takes`, with probes that make Gatehouse's chains. It was not run on real processes.

**Cost.** It changes what a block does, and adds eight bytes to a tenant's usage. While such an outage lasts, so do the tenant's waits for chains that never end.

**Limits.** Chains that are stuck *beyond* a healthy subnet cannot be told from endless ones, so calls still fail at a quota that those have filled ([bug 42](bug-42-stuck-chains.md)). Gatehouse makes none.

**Independent attack.** The buy still failed if the subnet had acknowledged all the gifts before it was cut off. It then owed nothing, so it was never found in trouble, and only the subnet that the buy itself needed was probed.
Now each subnet towards which a cell with calls that wait, or its tenant, has overdrawn is probed too (`an_outage_fails_no_waiting_buy_though_the_subnet_had_acknowledged_everything`, which fails without that). The time of the last stuck overdraft is the tenant's, so one cell's lifts the limit on the waits of all its cells until 10 minutes after the outage.

Another reader read the probes, and found no fault: however many cells ask, a block sends a subnet at most one, and none while it owes an acknowledgement.
